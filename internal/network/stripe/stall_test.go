package stripe

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// blockingBulkCount bulk messages behind a barrier block the reader of the base connection.
const blockingBulkCount = 3

func requireStall(t *testing.T, reader *linkReader) {
	select {
	case _, isOpen := <-reader.arrivals:
		require.False(t, isOpen, "a bulk message has passed its barrier")
		require.ErrorIs(t, reader.err, ErrStalled)
	case <-time.After(missingSegmentTimeout + time.Second):
		t.Fatal("the link is still open after missingSegmentTimeout")
	}
}

func TestSilentStripesCloseTheLinkDuringBulkTransfer(t *testing.T) {
	runOnSimulatedNetwork(t, siteRoundTrip, func(t *testing.T, network *simulatedNetwork) {
		link, reader := openStripedLink(t, network)
		for _, connection := range network.listConnections()[1:] {
			connection.stallFor(time.Hour)
		}
		require.NoError(t, link.Send(buildMessage(0, 4)))
		for range blockingBulkCount {
			require.NoError(t, link.SendBulk([]byte("bulk")))
		}
		requireStall(t, reader)
	})
}

func TestUnreachedBarrierClosesLinkWithoutStripes(t *testing.T) {
	runOnSimulatedNetwork(t, 0, func(t *testing.T, network *simulatedNetwork) {
		base, accepted := network.dialBase(t)
		reader := startReader(accepted)
		require.NoError(t, base.SendControl([]byte{controlStreamStart}))
		require.NoError(t, base.SendControl(binary.BigEndian.AppendUint64([]byte{controlBulkBarrier}, 1)))
		for range blockingBulkCount {
			require.NoError(t, base.SendBulk([]byte("bulk")))
		}
		time.Sleep(time.Millisecond)
		base.Close()
		requireStall(t, reader)
	})
}
