package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each gateway delays every packet, as when a fleet has overloaded them or the replicas.
func TestHostAddsLittleToAnOverloadOfAllGateways(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	sender := s.clients[0]
	tamperWithAllGateways(s, buildDelay(3*time.Second, 3*time.Second))
	for range 6 {
		s.Get(0)
		require.NoError(t, s.RunFor(6*time.Second))
	}
	probeCount := sender.router.GetStatistics().ProbeCount
	t.Logf("probe_count=%d dial_count=%d", probeCount, sender.router.dialCount)
	require.EqualValues(t, 7, sender.host.GetStatistics().HandshakeCount)
	require.Less(t, probeCount, uint64(500))

	tamperWithAllGateways(s, nil)
	require.NoError(t, s.RunFor(6*time.Second))
	require.Zero(t, measureRequests(t, s, time.Second).recoveryTime)
}

// On real processes, a loaded machine can cause a dial too.
func TestRotationsUnderLoadCauseNoDialOrHandshake(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	sender, previous := s.clients[0], s.ledger.getLatestEpoch()
	dialCount := sender.router.dialCount
	const rotationCount = 4
	for range rotationCount {
		for member := range 7 {
			s.RequestRotation(member)
		}
		measureRequests(t, s, 2*time.Second)
	}
	for member, keys := range s.ledger.getLatestEpoch().Keys {
		require.Equal(t, previous.Keys[member].Generation+rotationCount, keys.Generation)
	}
	require.Equal(t, dialCount, sender.router.dialCount)
	require.EqualValues(t, 7, sender.host.GetStatistics().HandshakeCount)
}
