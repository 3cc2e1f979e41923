package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHostUsesItsGatewayAgainOnceThatReachesARestartedMember(t *testing.T) {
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
