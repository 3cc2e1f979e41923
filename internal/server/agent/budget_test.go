package agent

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// runBacklog has callCount calls hold a queue of capacity 1 for 9 s each, with a timeout of 10 s.
func runBacklog(t *testing.T, callCount int, isSuccess bool) (statusCounts map[int]int) {
	queue, statuses := newFairQueue(1), make([]int, callCount)
	var group errgroup.Group
	for index := range callCount {
		group.Go(func() error {
			if err := queue.acquire(t.Context(), 1, 10*time.Second); err != nil {
				statuses[index] = classifyError(err).status
				return nil
			}
			time.Sleep(9 * time.Second)
			queue.release(1, isSuccess)
			statuses[index] = http.StatusOK
			return nil
		})
	}
	require.NoError(t, group.Wait())
	statusCounts = map[int]int{}
	for _, status := range statuses {
		statusCounts[status]++
	}
	return statusCounts
}

func TestQueueTimesOutOnlyWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, map[int]int{200: 100}, runBacklog(t, 100, true))
		require.Equal(t, map[int]int{200: 2, 503: 98}, runBacklog(t, 100, false))
		require.Equal(t, map[int]int{200: 2, 503: maxWaitingCount - 1, 429: 5}, runBacklog(t, 1+maxWaitingCount+5, false))
	})
}
