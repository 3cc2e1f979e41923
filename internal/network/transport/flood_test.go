package transport

import (
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHandshakeFloodOfOneSourceLeavesTurnsToAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const floodCount = 50
		limiter := NewHandshakeLimiter(1)
		require.True(t, limiter.burst.AllowN(time.Now(), burstHandshakeCount))
		flooder, other := &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)}, &net.TCPAddr{IP: net.IPv4(192, 0, 2, 2)}
		admitted := make(chan *limitedHandshake)
		startHandshake := func(remote net.Addr) {
			go func() {
				handshake := &limitedHandshake{ctx: t.Context(), tcp: readyConn{remote: remote}, limiter: limiter}
				if err := handshake.waitForAdmission(&tls.ClientHelloInfo{}); err == nil {
					admitted <- handshake
				}
			}()
			synctest.Wait()
		}
		for range floodCount {
			startHandshake(flooder)
		}
		startHandshake(other)
		for turn := range floodCount + 1 {
			handshake := <-admitted
			require.Equal(t, turn == 2, handshake.tcp.RemoteAddr() == other, "turn=%d", turn)
			handshake.releaseSlot()
		}
	})
}

func TestFloodOfKeepalivesEndsConnection(t *testing.T) {
	options := Options{MaxFrameBytes: 1, IdleTimeout: time.Minute}
	client, server := connectPair(t, options, options)
	for range 100 * maxEmptyFramesPerSecond {
		require.NoError(t, client.Queue(Encoded(nil)))
	}
	require.NoError(t, client.Send(Encoded("x")))
	_, err := server.ReadFrame()
	require.ErrorIs(t, err, ErrInvalidFrame)
}
