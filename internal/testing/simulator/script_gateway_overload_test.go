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
