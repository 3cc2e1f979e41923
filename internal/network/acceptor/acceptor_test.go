package acceptor

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFullAcceptorEvictsServedConnectionsBeforeHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectionLimit = 4096
		a := &Acceptor{MaxUnauthenticated: connectionLimit, MaxOpen: connectionLimit, Timeout: 10 * time.Second}
		var connections []*Conn
		addConnection := func() {
			require.True(t, a.makeSpace())
			tcp, _ := net.Pipe()
			connections = append(connections, a.addConnection(t.Context(), tcp))
		}
		for range connectionLimit {
			addConnection()
		}
		time.Sleep(3 * time.Second)
		require.False(t, a.makeSpace(), "a handshake in progress is protected")
		connections[0].EndAuthentication()
		require.False(t, a.makeSpace(), "an authenticated connection still counts against maxOpen")

		connections[7].MarkServed()
		addConnection()
		require.Error(t, connections[7].HandshakeContext.Err())
		require.NoError(t, connections[1].HandshakeContext.Err())

		time.Sleep(time.Second)
		addConnection()
		require.Error(t, connections[1].HandshakeContext.Err())
		require.NoError(t, connections[0].HandshakeContext.Err())
	})
}

func TestRetainedConnectionIsCountedUntilItsRelease(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	a := &Acceptor{Listener: listener, MaxUnauthenticated: 1, Timeout: time.Hour}
	retained, closed := make(chan *Conn, 2), make(chan *Conn, 2)
	go a.Run(t.Context(), func(_ context.Context, accepted *Conn) {
		accepted.Retain(func() { closed <- accepted })
		retained <- accepted
	})
	dialConnection := func() (net.Conn, *Conn) {
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		return client, <-retained
	}
	_, first := dialConnection()
	first.MarkServed()
	client, second := dialConnection()
	require.Same(t, first, <-closed, "an eviction reaches the owner")

	_, err = second.TCP.Write([]byte("open"))
	require.NoError(t, err)
	second.Release()
	received, err := io.ReadAll(client)
	require.NoError(t, err)
	require.Equal(t, "open", string(received))
	_, third := dialConnection()
	third.Release()
	require.Empty(t, closed)
}
