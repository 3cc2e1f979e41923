package agent

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// Each list takes longer than the agent's timeout after it has exceeded its workload's budget.
func TestLargeListsOfManyWorkloadsTakeTurns(t *testing.T) {
	const workloadCount, budgetNameCount = 6, maxWorkloadBytes / client.MaxKeyBytes
	synctest.Test(t, func(t *testing.T) {
		a := &Agent{
			config: Config{Timeout: time.Second}, bytes: newFairQueue(maxAgentBytes),
			largeLists: newFairQueue(maxLargeListCount),
		}
		var mutex sync.Mutex
		largeCount, peakCount, name := 0, 0, strings.Repeat("a", client.MaxKeyBytes)
		addLargeLists := func(count int) {
			mutex.Lock()
			defer mutex.Unlock()
			largeCount += count
			peakCount = max(peakCount, largeCount)
		}
		names := func(yield func(string, error) bool) {
			for index := 0; index < budgetNameCount+100 && yield(name, nil); index++ {
				if index == budgetNameCount {
					addLargeLists(1)
					defer addLargeLists(-1)
				}
				time.Sleep(100 * time.Millisecond)
			}
		}
		var lists sync.WaitGroup
		for range workloadCount {
			lists.Go(func() {
				c := &call{agent: a, token: &token{workload: &workload{budget: newWorkloadBudget()}}}
				c.request = httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
				defer c.releaseBytes(true)
				_, err := c.buildNameList(names, "", 0)
				assert.NoError(t, err)
			})
		}
		lists.Wait()
		require.Equal(t, maxLargeListCount, peakCount)
		require.True(t, a.largeLists.semaphore.TryAcquire(maxLargeListCount), "a permit was not released")
	})
}

// A call keeps its permit until its response is sent, which a workload that does not read delays.
func TestLargeListSucceedsBesideUnreadResponses(t *testing.T) {
	name := strings.Repeat("a", client.MaxKeyBytes)
	names := func(yield func(string, error) bool) {
		for index := 0; index < maxWorkloadBytes/len(name)+100 && yield(name, nil); index++ {
		}
	}
	var err error
	synctest.Test(t, func(t *testing.T) {
		a := &Agent{config: Config{Timeout: time.Second}, bytes: newFairQueue(maxAgentBytes)}
		a.largeLists = newFairQueue(maxLargeListCount)
		for range maxLargeListCount + 1 {
			require.NoError(t, err)
			c := &call{agent: a, token: &token{workload: &workload{budget: newWorkloadBudget()}}}
			c.request = httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
			_, err = c.buildNameList(names, "", 0)
		}
	})
	knownbugtest.ExpectFailure(t, `no earlier request in the agent's queue succeeded`, func(t require.TestingT) {
		require.NoError(t, err)
	})
}
