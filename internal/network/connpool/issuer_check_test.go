package connpool

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/testing/racetest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// checkIssuerOnWarmHost runs a second issuer check under script, and returns the number of its requests.
func checkIssuerOnWarmHost(t *testing.T, script replicatest.Script, members ...int) (requestCount uint64, err error) {
	c := startMemoryCluster(t)
	chain, driver := c.Companies[0].Issue(pki.RoleIssuer, "", time.Now()).Chain, c.pool.driver
	require.NoError(t, c.pool.CheckIssuer(t.Context(), chain))
	synctest.Wait()
	c.SetScript(script, members...)
	initialCount := queryCore(driver, driver.core.GetCounters).RequestCount
	err = c.pool.CheckIssuer(t.Context(), chain)
	return queryCore(driver, driver.core.GetCounters).RequestCount - initialCount, err
}

func TestR10IssuerCheckOfAHostWithChannelsIsOneRequest(t *testing.T) {
	for _, script := range []replicatest.Script{nil, replicatest.DropReplies, replicatest.RefuseRequests} {
		racetest.RunInBubble(t, func(t *testing.T) {
			requestCount, err := checkIssuerOnWarmHost(t, script, 0, 1)
			require.NoError(t, err)
			require.EqualValues(t, 1, requestCount)
		})
	}
}

func TestR10SharedIssuerCheckNeedsAQuorum(t *testing.T) {
	racetest.RunInBubble(t, func(t *testing.T) {
		var refusalCount atomic.Int64
		requestCount, err := checkIssuerOnWarmHost(t, func(
			request *wire.ClientMessage, reply *wire.ReplicaMessage,
		) *wire.ReplicaMessage {
			if request.GetIssuerCheck() != nil && refusalCount.Add(1) <= 3 {
				return replicatest.BuildRefusal(request.RequestId, wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED)
			}
			return reply
		}, 0, 1, 2)
		require.NoError(t, err)
		require.Greater(t, requestCount, uint64(1), "four admissions do not suffice")
	})
	racetest.RunInBubble(t, func(t *testing.T) {
		requestCount, err := checkIssuerOnWarmHost(t, func(
			request *wire.ClientMessage, _ *wire.ReplicaMessage,
		) *wire.ReplicaMessage {
			return replicatest.BuildRefusal(request.RequestId, wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED)
		}, replicatest.AllMembers...)
		require.ErrorIs(t, err, hostapi.ErrNotAdmitted)
		require.EqualValues(t, 1, requestCount)
	})
}
