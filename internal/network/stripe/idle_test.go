package stripe

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLinkOutlastsSilentBaseConnectionWhileStripesDeliver(t *testing.T) {
	runOnSimulatedNetwork(t, siteRoundTrip, func(t *testing.T, network *simulatedNetwork) {
		link, reader := openStripedLink(t, network)
		network.listConnections()[0].stallFor(2 * linkOptions.IdleTimeout)
		require.LessOrEqual(t, transferMessages(t, link, reader, 10, 100, time.Second), maxProtectedDelay)
		for range linkOptions.IdleTimeout / time.Second {
			time.Sleep(time.Second)
			require.NoError(t, link.Send(buildMessage(0, 100)))
		}
	})
}

func TestSilenceClosesStripedLink(t *testing.T) {
	for name, test := range map[string]struct{ connectionCount, timeoutFactor int }{
		"base connection": {1, baseTimeoutFactor},
		"all connections": {1 + MaxStripeCount, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runOnSimulatedNetwork(t, siteRoundTrip, func(t *testing.T, network *simulatedNetwork) {
				_, reader := openStripedLink(t, network)
				connections, startTime := network.listConnections(), time.Now()
				for _, connection := range connections[:min(test.connectionCount, len(connections))] {
					connection.stallFor(time.Hour)
				}
				_, err := reader.waitForEnd()
				require.Error(t, err)
				expected := time.Duration(test.timeoutFactor) * linkOptions.IdleTimeout
				require.InEpsilon(t, expected, time.Since(startTime), 0.05)
			})
		})
	}
}
