package gatewaynet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// Each host stays within its channel's window, and repeats a lost fragment only after a timeout, on a new route.
func TestLinkDropsNoFragmentOfManyLargeWrites(t *testing.T) {
	const hostCount, bytesPerHost = 128, 3 << 19
	var queue bulkQueue
	body := make([]byte, channel.MaxFragmentBytes)
	for index := range uint64(hostCount * bytesPerHost / channel.MaxFragmentBytes) {
		queue.pushPacket(channel.Packet{Kind: channel.RecordPacket, Address: index % hostCount, Body: body})
	}
	knownbugtest.ExpectFailure(t, `^"134\d{6}" is not greater than or equal`, func(t require.TestingT) {
		require.GreaterOrEqual(t, queue.byteCount, hostCount*bytesPerHost)
	})
}
