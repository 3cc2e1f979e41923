//go:build streams

package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// Known issue: a host of a large fleet delays each further dial. A host of a small one meets this limit.
func TestHostOfALargeFleetBypassesByzantineGatewaysWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	var recoveryTime time.Duration
	for _, lie := range gatewayLies {
		s := startLargeFleet(t, 1, 0, 3)
		corruptGateways(s, lie.build)
		if recoveryTime = measureRequests(t, s, 15*time.Second).recoveryTime; recoveryTime >= 2*time.Second {
			break
		}
	}
	t.Logf("recoveryTime=%s", recoveryTime)
	require.Less(t, recoveryTime, 10*time.Second)
	knownbugtest.ExpectFailure(t, `is not less than "2s"`, func(t require.TestingT) {
		require.Less(t, recoveryTime, 2*time.Second)
	})
}
