package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// This tests the missing bound. BenchmarkLoginBurst shows the failed logins, but takes minutes.
func TestGatewayAdmitsABurstOfNewHostsInParts(t *testing.T) {
	const hostCount = 2500
	f := newFixture(t)
	f.links[0].flushed = nil
	for range hostCount {
		handshake := channel.Packet{Kind: channel.HandshakePacket, Address: channel.BuildHostAddress(1, 0), Body: []byte{1}}
		require.NoError(t, f.AddHost(&testSink{}, func() {}, &f.effects).HandlePacket(handshake, &f.effects))
	}
	f.effects.Flush()
	require.NotEmpty(t, f.links[0].flushed)
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.Less(t, len(f.links[0].flushed), hostCount) })
}
