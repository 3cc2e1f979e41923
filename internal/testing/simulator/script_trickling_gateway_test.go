package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// The host takes the gateway's delay for that of a slow link, because the fragments do arrive.
func TestGatewayThatPassesFragmentsSlowlyIsLeft(t *testing.T) {
	s := startGatewayCluster(t, buildGatewayOptions())
	s.gateways[0].tamper = buildDelay(time.Second, time.Second)
	s.options.ValuePaddingBytes = 300 << 10
	write, startTime := s.Put(0), s.now
	require.NoError(t, s.RunUntil(25*time.Second, func() bool { return write.IsDone }))
	knownbugtest.ExpectFailure(t, `is not less than "5s"`, func(t require.TestingT) {
		require.Less(t, s.now-startTime, 5*time.Second)
	})
}
