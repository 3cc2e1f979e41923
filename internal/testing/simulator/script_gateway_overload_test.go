package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each gateway delays every packet, as when a fleet has overloaded them or the replicas.
func TestHostAddsLittleToAnOverloadOfAllGateways(t *testing.T) {
	s := startGatewayCluster(t, buildGatewayOptions())
	sender := s.clients[0]
	setTamper := func(tamper tamperFunc) {
		for _, target := range s.listGateways() {
			target.tamper = tamper
		}
	}
	setTamper(buildDelay(3*time.Second, 3*time.Second))
	for range 6 {
		s.Get(0)
		require.NoError(t, s.RunFor(6*time.Second))
	}
	probeCount := sender.router.GetStatistics().ProbeCount
	t.Logf("probe_count=%d dial_count=%d", probeCount, sender.router.dialCount)
	require.EqualValues(t, 7, sender.host.GetStatistics().HandshakeCount)
	require.Less(t, probeCount, uint64(500))

	setTamper(nil)
	require.NoError(t, s.RunFor(6*time.Second))
	require.Zero(t, measureRequests(t, s, time.Second).recoveryTime)
}
