package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHostUsesItsGatewayAgainOnceThatReachesARestartedMember(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		options := buildGatewayOptions()
		options.Seed, options.Gateways = seed, GatewayOptions{}
		s := startGatewayCluster(t, options)
		s.Pause(1)
		s.Pause(2)
		s.Kill(3)
		read := s.Get(0)
		require.NoError(t, s.RunFor(500*time.Millisecond))
		s.Start(3)
		require.NoError(t, s.RunUntil(2*time.Second, func() bool { return read.Result != nil }), "seed=%d", seed)
	}
}

// The host's handshakes hang in the second gateway, until their timeout of 10 s.
func TestHandshakesReturnToARestartedGateway(t *testing.T) {
	t.Parallel()
	s := startLinkedCluster(t, buildGatewayOptions())
	s.clients[0].hasOnlySeparateGateways = true
	dropAtGateways(s.gateways[1])
	read := s.Get(0)
	require.NoError(t, s.RunFor(10*time.Millisecond))
	s.killGateway(s.gateways[0])
	require.NoError(t, s.RunFor(100*time.Millisecond))
	s.startGateway(s.gateways[0], nil)
	require.NoError(t, s.RunUntil(2*time.Second, func() bool { return read.Result != nil }))
}
