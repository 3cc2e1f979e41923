package client_test

import (
	"crypto/tls"
	"net"

	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/testing/channeltest"
)

func (c *testCluster) getChannelCertificate(member int) *tls.Certificate {
	key := c.Replicas[member].ChannelKey
	return transport.NewCertificate(key.PrivateKey, key.Chain)
}

// serveGateway accepts the hosts of member's embedded gateway, until listener is closed.
func (c *testCluster) serveGateway(gateway *channeltest.Gateway, member int, listener net.Listener) {
	config := transport.NewServerConfig(transport.GatewayProtocol, func() *tls.Certificate { return c.getChannelCertificate(member) })
	for {
		tcp, err := listener.Accept()
		if err != nil {
			return
		}
		c.goroutines.Go(func() {
			if conn, err := transport.Accept(c.ctx, tcp, config, transport.NewHandshakeLimiter(1), transport.Options{}); err == nil {
				gateway.ServeHost(c.ctx, conn)
			}
		})
	}
}

// serveChannel passes the requests of one channel to a scripted replica.
func (c *testCluster) serveChannel(member int, conn *channeltest.Conn) {
	c.conns.Store(conn, nil)
	channeltest.ServeScriptedReplica(c.Replicas[member], conn)
}

func (c *testCluster) closeConnections() {
	c.conns.Range(func(conn, _ any) bool {
		conn.(*channeltest.Conn).Close()
		return true
	})
}
