package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// On real processes, a loaded machine can cause a dial too.
func TestRotationsUnderLoadCauseNoDialOrHandshake(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	sender, previous := s.clients[0], s.ledger.getLatestEpoch()
	dialCount := getDialCount(sender)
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
	require.Equal(t, dialCount, getDialCount(sender))
	require.EqualValues(t, 7, getHandshakeCount(sender))
}
