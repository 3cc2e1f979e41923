package connpool

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/testing/racetest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Known issue: the next check must time out, and then a read. Each host checks at random times, so the test has many.
func TestWatchReportsOutageWithinTenSeconds(t *testing.T) {
	var longestDelay time.Duration
	racetest.RunInBubble(t, func(t *testing.T) { longestDelay = slices.Max(measureOutageDelays(t, 128)) })
	t.Logf("longest_delay=%s", longestDelay)
	require.Less(t, longestDelay, 15*time.Second)
	knownbugtest.ExpectFailure(t, `is not less than "10s"`, func(t require.TestingT) {
		require.Less(t, longestDelay, 10*time.Second)
	})
}

// measureOutageDelays returns, for each of hostCount hosts, the time from the loss of the quorum until ErrNoQuorum.
func measureOutageDelays(t *testing.T, hostCount int) []time.Duration {
	c, watches := startMemoryCluster(t), make([]*Watch, hostCount)
	for index := range watches {
		pool := NewPool(c.pool.config)
		pool.dialProtocol = c.dialGateway
		t.Cleanup(pool.Close)
		session := pool.NewSession(c.Companies[0].Operator.Credential)
		watch, err := session.Watch(t.Context(), "org1/default/password", Cursor{})
		require.NoError(t, err)
		watches[index] = watch
	}
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if request.GetRead() == nil && request.GetWatchCheck() == nil {
			return reply
		}
		return nil
	}, replicatest.AllMembers...)
	startTime, delays := time.Now(), make([]time.Duration, hostCount)
	var callers sync.WaitGroup
	for index, watch := range watches {
		callers.Go(func() {
			_, err := watch.Next(t.Context())
			assert.ErrorIs(t, err, ErrNoQuorum)
			delays[index] = time.Since(startTime)
		})
	}
	callers.Wait()
	return delays
}
