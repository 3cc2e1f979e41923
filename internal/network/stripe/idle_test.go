package stripe

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

func TestLinkOutlastsSilentBaseConnectionWhileStripesDeliver(t *testing.T) {
	var sendErr error
	runOnSimulatedNetwork(t, siteRoundTrip, func(t *testing.T, network *simulatedNetwork) {
		link, reader := openStripedLink(t, network)
		network.listConnections()[0].stallFor(2 * linkOptions.IdleTimeout)
		require.LessOrEqual(t, transferMessages(t, link, reader, 10, 100, time.Second), maxProtectedDelay)
		for range linkOptions.IdleTimeout / time.Second {
			time.Sleep(time.Second)
			sendErr = link.Send(buildMessage(0, 100))
		}
	})
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, sendErr) })
}
