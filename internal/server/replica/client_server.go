package replica

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/core/frontend"
	"github.com/rivenmoor/heptad/internal/network/acceptor"
	"github.com/rivenmoor/heptad/internal/network/gatewaynet"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	clientAuthenticationTimeout = 10 * time.Second
	// Connections without a session always have minUnauthenticatedClients descriptors, and can borrow unused ones.
	minUnauthenticatedClients = 1024
	maxUnauthenticatedClients = 4096
	maxClientConnections      = 64 << 10
	// reservedFileCount is kept from clients, for peers, the WAL and the state store.
	reservedFileCount = 2048

	// The replica stops reading from a client that has more than clientBackpressureBytes of unread
	// replies. Replies to its earlier requests may still follow, up to maxClientQueuedBytes.
	clientBackpressureBytes = 256 << 10
	maxClientQueuedBytes    = 3 * wire.MaxReplicaMessageBytes
	// A blocked connection cannot be pinged. Its client would reconnect, which adds to the overload.
	blockedPongInterval = time.Second
)

// computeConnectionLimits shares out the open files among the connections with and without a session (R1).
func computeConnectionLimits(fileLimit int) (authenticated, unauthenticated int) {
	total := min(maxClientConnections, max(fileLimit/2, fileLimit-reservedFileCount))
	unauthenticated = min(minUnauthenticatedClients, total/4)
	return total - unauthenticated, unauthenticated
}

// clientServer accepts client connections and passes their messages to the front end.
type clientServer struct {
	*replica
	tlsConfig *tls.Config
	limiter   transport.HandshakeLimiter
	links     *linkServer
	// getGateway starts the embedded gateway for its first host.
	getGateway func() *gatewaynet.Gateway
}

func (r *replica) serveClients(ctx context.Context, listener net.Listener) {
	server := &clientServer{
		replica:   r,
		tlsConfig: transport.NewServerConfig(transport.ClientProtocol, r.getCertificate, transport.GatewayProtocol, transport.LinkProtocol),
		limiter:   transport.NewHandshakeLimiter(getCoreCount() / 2),
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	server.links = r.newLinkServer(ctx, server.limiter)
	defer server.links.handshakes.Wait()
	workers.Go(server.links.run)
	server.getGateway = sync.OnceValue(func() *gatewaynet.Gateway {
		embedded := gatewaynet.NewGateway(gatewaynet.GatewayConfig{
			ClusterID: r.genesis.ClusterID, GetMembers: r.members.Load, Logger: r.monitor.logger,
			GetCredential: func() membership.Credential { return r.credentials.Load().Channel },
			Addresses:     map[string]string{r.members.getName(r.self): listener.Addr().String()},
		})
		workers.Go(func() { embedded.Run(ctx) })
		return embedded
	})
	authenticated, unauthenticated := computeConnectionLimits(r.fileLimit)
	connections := &acceptor.Acceptor{
		Listener: listener, MaxUnauthenticated: maxUnauthenticatedClients, MaxOpen: authenticated + unauthenticated,
		Timeout: clientAuthenticationTimeout, LogWarning: r.monitor.logWarning,
	}
	connections.Run(ctx, server.serveConnection)
}

func (s *clientServer) serveConnection(ctx context.Context, accepted *acceptor.Conn) {
	var client *clientConn
	conn, err := transport.Accept(accepted.HandshakeContext, accepted.TCP, s.tlsConfig, s.limiter, transport.Options{
		MaxFrameBytes:  maxUnauthenticatedFrameBytes,
		MaxQueuedBytes: maxClientQueuedBytes,
		OnProgress: func(int) {
			if client != nil {
				effects := &frontend.Effects{Now: time.Now()}
				client.HandleProgress(effects)
				effects.Flush(nil)
			}
		},
	})
	if err != nil {
		s.monitor.recordFailedHandshake(err)
		return
	}
	defer conn.Close()
	s.monitor.handshakeCount.Add(1)
	if conn.GetProtocol() == transport.LinkProtocol {
		s.links.serveLink(conn, accepted.EndAuthentication)
		return
	}
	s.monitor.clientConnectionCount.Add(1)
	defer s.monitor.clientConnectionCount.Add(-1)
	if conn.GetProtocol() == transport.GatewayProtocol {
		s.getGateway().ServeHost(conn, accepted.EndAuthentication)
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client = &clientConn{ctx: ctx, replica: s.replica, conn: conn, accepted: accepted, mayResume: newWakeup()}
	client.Connection = s.frontend.Accept(conn, conn.GetExporterValue(), client)
	defer context.AfterFunc(ctx, conn.Close)()
	for ; ; conn.WaitForSpace(clientBackpressureBytes) {
		err := client.receiveMessages()
		for client.IsBlocked() {
			conn.Flush() // Earlier replies need not wait too.
			select {
			case <-client.mayResume:
			case <-time.After(blockedPongInterval):
				client.sendReply(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_Pong{Pong: true}}, nil)
			case <-ctx.Done():
				return
			}
		}
		if err != nil {
			client.Close()
			return
		}
		if !client.isAuthenticated {
			accepted.MarkServed()
		}
		if delay := client.GetReadDelay(time.Now()); delay > 0 {
			conn.Flush()
			sleepFor(ctx, delay)
		}
	}
}

// receiveMessages returns when the connection has ended, or may have to wait.
func (c *clientConn) receiveMessages() error {
	if c.isAuthenticated {
		return c.replica.driver.serveMessages(c.conn, func(frame []byte, effects *frontend.Effects) bool {
			c.HandleMessage(frame, effects)
			return !c.IsBlocked() && c.GetReadDelay(effects.Now) <= 0 && c.conn.GetQueuedBytes() <= clientBackpressureBytes
		})
	}
	// A stranger gets no part of a poll, and the acceptor must be able to close its socket.
	frame, err := c.conn.ReadFrame()
	if err == nil {
		c.HandleMessage(frame, &frontend.Effects{Now: time.Now()})
	}
	return err
}
