package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

func tamperWithAllGateways(s *Simulation, tamper tamperFunc) {
	for _, target := range s.listGateways() {
		target.tamper = tamper
	}
}

// A host cannot tell an overload from Byzantine gateways. BenchmarkDataKeyBurst shows what that does to a fleet.
func TestShortOverloadCausesNoDial(t *testing.T) {
	s := startGatewayCluster(t, buildGatewayOptions())
	s.clients[0].router.dialCount = 0
	tamperWithAllGateways(s, buildDelay(450*time.Millisecond, 450*time.Millisecond))
	read := s.Get(0)
	require.NoError(t, s.RunUntil(10*time.Second, func() bool { return read.Result != nil }))
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.Zero(t, s.clients[0].router.dialCount) })
}

// Each gateway delays every packet, as when a fleet has overloaded them or the replicas.
func TestHostAddsLittleToAnOverloadOfAllGateways(t *testing.T) {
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
