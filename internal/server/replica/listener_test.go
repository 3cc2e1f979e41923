package replica

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFullAcceptorEvictsServedConnectionsBeforeHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &acceptor{maxUnauthenticated: maxUnauthenticatedClients, timeout: clientAuthenticationTimeout}
		a.maxOpen = maxUnauthenticatedClients
		var connections []*acceptedConn
		addConnection := func() {
			require.True(t, a.makeSpace())
			tcp, _ := net.Pipe()
			connections = append(connections, a.addConnection(t.Context(), tcp))
		}
		for range maxUnauthenticatedClients {
			addConnection()
		}
		time.Sleep(3 * time.Second)
		require.False(t, a.makeSpace(), "a handshake in progress is protected")
		connections[0].endAuthentication()
		require.False(t, a.makeSpace(), "an authenticated connection still counts against maxOpen")

		connections[7].markServed()
		addConnection()
		require.Error(t, connections[7].handshakeContext.Err())
		require.NoError(t, connections[1].handshakeContext.Err())

		time.Sleep(time.Second)
		addConnection()
		require.Error(t, connections[1].handshakeContext.Err())
		require.NoError(t, connections[0].handshakeContext.Err())
	})
}
