package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPeerOfReleasedProtocolVersionGetsVersionError(t *testing.T) {
	const released Protocol = "heptad-peer/3"
	for dialer, listener := range map[Protocol]Protocol{released: PeerProtocol, PeerProtocol: released} {
		clientTCP, serverTCP := connectTCP(t)
		go func() {
			_, _ = Accept(t.Context(), serverTCP, newServerConfig(listener, issueChannelKey(0)), NewHandshakeLimiter(1), Options{})
		}()
		_, err := Connect(t.Context(), clientTCP, newClientConfig(dialer), Options{})
		require.ErrorIs(t, err, ErrWrongProtocol)
	}
}
