package client_test

import (
	"context"
	"crypto/tls"
	"net"

	"github.com/rivenmoor/heptad/internal/core/clientcore/replicatest"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/wire"
)

// serveReplica gives a scripted replica its TLS connections, until listener is closed.
func (c *testCluster) serveReplica(replica *replicatest.Replica, listener net.Listener) {
	certificate := transport.NewCertificate(replica.ChannelKey.PrivateKey, replica.ChannelKey.Chain)
	config := transport.NewServerConfig(transport.ClientProtocol, func() *tls.Certificate { return certificate })
	for {
		tcp, err := listener.Accept()
		if err != nil {
			return
		}
		c.goroutines.Go(func() {
			conn, err := transport.Accept(c.ctx, tcp, config, transport.NewHandshakeLimiter(1), transport.Options{MaxFrameBytes: wire.MaxClientMessageBytes})
			if err != nil {
				return
			}
			defer conn.Close()
			defer context.AfterFunc(c.ctx, conn.Close)()
			c.conns.Store(conn, nil)
			connection := replica.Accept(conn.GetExporterValue(), func(message *wire.ReplicaMessage) { _ = conn.Send(message) })
			for {
				frame, err := conn.ReadFrame()
				request := &wire.ClientMessage{}
				if err != nil || request.UnmarshalVT(frame) != nil {
					return
				}
				connection.HandleMessage(request)
			}
		})
	}
}

func (c *testCluster) closeConnections() {
	c.conns.Range(func(conn, _ any) bool {
		conn.(*transport.Conn).Close()
		return true
	})
}
