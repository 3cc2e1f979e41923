package acceptor

import (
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
