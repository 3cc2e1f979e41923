package client_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Known issue: the next check must time out, and then a read. Each host checks at random times, so the test has many.
func TestWatchReportsOutageWithinTenSeconds(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	watchers := make([]*client.Watcher, 128)
	for index := range watchers {
		watcher, err := c.openOperator(0).Watch(c.ctx, testKey, client.WatchOptions{})
		require.NoError(t, err)
		defer watcher.Close()
		watchers[index] = watcher
	}
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if request.GetRead() == nil && request.GetWatchCheck() == nil {
			return reply
		}
		return nil
	}, allMembers...)
	startTime, delays := time.Now(), make([]time.Duration, len(watchers))
	var callers sync.WaitGroup
	for index, watcher := range watchers {
		callers.Go(func() {
			_, err := watcher.Next(t.Context())
			assert.ErrorIs(t, err, client.ErrNoQuorum)
			delays[index] = time.Since(startTime).Round(time.Millisecond)
		})
	}
	callers.Wait()
	t.Logf("longest_delay=%s", slices.Max(delays))
	require.Less(t, slices.Max(delays), 15*time.Second)
	knownbugtest.ExpectFailure(t, `is not less than "10s"`, func(t require.TestingT) {
		require.Less(t, slices.Max(delays), 10*time.Second)
	})
}
