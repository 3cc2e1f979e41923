package replica

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/rivenmoor/heptad/internal/network/acceptor"
	"github.com/rivenmoor/heptad/internal/network/transport"
)

const (
	clientAuthenticationTimeout = 10 * time.Second
	maxUnauthenticatedClients   = 4096
	maxClientConnections        = 64 << 10
	// reservedFileCount is kept from clients, for peers, the WAL and the state store.
	reservedFileCount = 2048
)

// computeConnectionLimit returns how many of the open files hosts and gateways may use.
func computeConnectionLimit(fileLimit int) int {
	return min(maxClientConnections, max(fileLimit/2, fileLimit-reservedFileCount))
}

// clientServer accepts the links of gateways, and the hosts of the embedded gateway.
type clientServer struct {
	*replica
	tlsConfig *tls.Config
	limiter   transport.HandshakeLimiter
	gateway   *embeddedGateway
}

func (r *replica) serveClients(ctx context.Context, listener net.Listener) {
	server := &clientServer{
		replica:   r,
		tlsConfig: transport.NewServerConfig(transport.GatewayProtocol, r.getCertificate, transport.LinkProtocol),
		limiter:   r.gatewayLinks.limiter,
	}
	defer r.gatewayLinks.handshakes.Wait()
	server.gateway = &embeddedGateway{replica: r, ctx: ctx, listenAddress: listener.Addr().String()}
	defer server.gateway.workers.Wait()
	connections := &acceptor.Acceptor{
		Listener: listener, MaxUnauthenticated: maxUnauthenticatedClients, MaxOpen: computeConnectionLimit(r.fileLimit),
		Timeout: clientAuthenticationTimeout, LogWarning: r.monitor.logWarning,
	}
	connections.Run(ctx, server.serveConnection)
}

func (s *clientServer) serveConnection(ctx context.Context, accepted *acceptor.Conn) {
	options := accepted.AddAdmission(transport.Options{MaxFrameBytes: maxUnauthenticatedFrameBytes})
	conn, err := transport.Accept(accepted.HandshakeContext, accepted.TCP, s.tlsConfig, s.limiter, options)
	if err != nil {
		s.monitor.recordFailedHandshake(err)
		return
	}
	defer conn.Close()
	s.monitor.handshakeCount.Add(1)
	if conn.GetProtocol() == transport.LinkProtocol {
		s.gatewayLinks.serveLink(conn, accepted.EndLinkAuthentication)
		return
	}
	s.gateway.serveHost(conn, accepted)
}
