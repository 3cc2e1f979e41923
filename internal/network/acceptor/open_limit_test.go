package acceptor

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type addressedConn struct {
	net.Conn
	remote *net.TCPAddr
}

func (c addressedConn) RemoteAddr() net.Addr { return c.remote }

func TestLeakedConnectionsDisplaceOnlyThoseOfTheirAddress(t *testing.T) {
	const connectionLimit = 64
	a := &Acceptor{MaxUnauthenticated: connectionLimit, MaxOpen: connectionLimit, Timeout: time.Hour}
	addConnection := func(source byte) *Conn {
		require.True(t, a.makeSpace())
		tcp, _ := net.Pipe()
		return a.addConnection(t.Context(), addressedConn{tcp, &net.TCPAddr{IP: net.IPv4(192, 0, 2, source)}})
	}
	const leakingSource = 1
	link, otherHost := addConnection(leakingSource), addConnection(2)
	link.EndLinkAuthentication()
	otherHost.EndAuthentication()
	var leaked []*Conn
	for range 4 * connectionLimit {
		leaked = append(leaked, addConnection(leakingSource))
		leaked[len(leaked)-1].EndAuthentication()
	}
	require.Less(t, a.authenticated.Len(), connectionLimit)
	for _, evicted := range leaked[:3*connectionLimit] {
		require.Error(t, evicted.HandshakeContext.Err())
	}
	for _, kept := range []*Conn{link, otherHost, leaked[len(leaked)-1]} {
		require.NoError(t, kept.HandshakeContext.Err())
	}
}
