package replica

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/signature"
	"github.com/rivenmoor/heptad/internal/transport"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	clientAuthenticationTimeout = 10 * time.Second
	maxUnauthenticatedClients   = 1024
	maxClientConnections        = 64 << 10
	// reservedFileCount is kept from clients, for peers, the WAL and the state store.
	reservedFileCount = 2048

	maxSessionsPerCompany = 256 << 10
	// A session that follows its connection's previous one by unqueuedSessionInterval needs no slot.
	unqueuedSessionInterval = time.Second
	// The replica stops reading from a client that has more than clientBackpressureBytes of unread
	// replies. Write replies may still follow, up to maxClientQueuedBytes.
	clientBackpressureBytes = 256 << 10
	maxClientQueuedBytes    = 2 * wire.MaxReplicaMessageBytes
)

// companyQuotas bounds what the connections of one company hold. A connection belongs to the
// company of its first session.
type companyQuotas struct {
	connections, sessions, heldReadBytes, waitingWrites, subscriptionBytes quota
}

// clientServer accepts client connections and enforces the limits of R1.
type clientServer struct {
	*replica
	tlsConfig          *tls.Config
	limiter            transport.HandshakeLimiter
	sessionSignatures  *signature.Verifier
	sessionSlots       chan struct{} // One element per session proof that is being verified.
	maxUnauthenticated int
	companies          []companyQuotas
	// Half of the connections are guaranteed to the companies in equal parts; the rest are shared.
	sharedConnections quota
	auditFetchCounts  [wire.MaxMemberCount]atomic.Int32
}

func newClientServer(r *replica, fileLimit int) *clientServer {
	connectionLimit := min(maxClientConnections, max(fileLimit/2, fileLimit-reservedFileCount))
	server := &clientServer{
		replica:            r,
		tlsConfig:          transport.NewServerConfig(transport.ClientProtocol, r.getCertificate),
		limiter:            transport.NewHandshakeLimiter(getCoreCount() / 2),
		sessionSignatures:  signature.NewVerifier(maxClientConnections), // All sessions of a connection repeat its host proof.
		sessionSlots:       make(chan struct{}, max(1, getCoreCount()*2/3)),
		maxUnauthenticated: min(maxUnauthenticatedClients, connectionLimit/4),
		companies:          make([]companyQuotas, wire.MaxMemberCount),
	}
	server.sharedConnections.limit = int64(connectionLimit-server.maxUnauthenticated) / 2
	for index := range server.companies {
		company := &server.companies[index]
		company.connections.limit = server.sharedConnections.limit
		company.sessions.limit = maxSessionsPerCompany
		company.heldReadBytes.limit = maxHeldReadBytesPerCompany
		company.subscriptionBytes.limit = maxSubscriptionBytesPerCompany
		company.waitingWrites.limit = maxWaitingWritesPerCompany
	}
	return server
}

func (s *clientServer) run(ctx context.Context, listener net.Listener) {
	acceptor := &acceptor{listener: listener, maxUnauthenticated: s.maxUnauthenticated, timeout: clientAuthenticationTimeout, monitor: s.monitor}
	acceptor.run(ctx, s.serveConnection)
}

func (s *clientServer) serveConnection(ctx context.Context, accepted *acceptedConn) {
	conn, err := transport.Accept(ctx, accepted.tcp, s.tlsConfig, s.limiter, transport.Options{
		MaxFrameBytes:  maxUnauthenticatedFrameBytes,
		MaxQueuedBytes: maxClientQueuedBytes,
	})
	if err != nil {
		s.monitor.recordFailedHandshake(err)
		return
	}
	s.monitor.handshakeCount.Add(1)
	s.monitor.clientConnectionCount.Add(1)
	defer s.monitor.clientConnectionCount.Add(-1)
	client := &clientConn{server: s, conn: conn, accepted: accepted}
	defer client.close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for {
		frame, err := conn.ReadFrame()
		if err != nil {
			return
		}
		client.handleFrame(ctx, frame)
		conn.WaitForSpace(clientBackpressureBytes)
	}
}

// acquireConnection returns the quota that a new connection of company is charged to, or nil.
func (s *clientServer) acquireConnection(company int) *quota {
	candidates := []*quota{&s.companies[company].connections, &s.sharedConnections}
	if candidates[0].used.Load() >= s.sharedConnections.limit/int64(s.members.Load().GetVoterCount()) {
		candidates = candidates[1:]
	}
	for _, candidate := range candidates {
		if candidate.acquire(1) {
			return candidate
		}
	}
	return nil
}
