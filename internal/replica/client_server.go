package replica

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/frontend"
	"github.com/rivenmoor/heptad/internal/transport"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	clientAuthenticationTimeout = 10 * time.Second
	maxUnauthenticatedClients   = 1024
	maxClientConnections        = 64 << 10
	// reservedFileCount is kept from clients, for peers, the WAL and the state store.
	reservedFileCount = 2048

	// The replica stops reading from a client that has more than clientBackpressureBytes of unread
	// replies. Replies to its earlier requests may still follow, up to maxClientQueuedBytes.
	clientBackpressureBytes = 256 << 10
	maxClientQueuedBytes    = 3 * wire.MaxReplicaMessageBytes
	// A message within busyGap of the end of another connection's had only its own read in between, so it was waiting.
	busyGap = 10 * time.Microsecond
	// A blocked connection cannot be pinged. Its client would reconnect, which adds to the overload.
	blockedPongInterval = time.Second
)

// computeConnectionLimits shares out the open files among the connections with and without a session (R1).
func computeConnectionLimits(fileLimit int) (authenticated, unauthenticated int) {
	total := min(maxClientConnections, max(fileLimit/2, fileLimit-reservedFileCount))
	unauthenticated = min(maxUnauthenticatedClients, total/4)
	return total - unauthenticated, unauthenticated
}

// clientServer accepts client connections and passes their messages to the front end.
type clientServer struct {
	*replica
	tlsConfig *tls.Config
	limiter   transport.HandshakeLimiter
	// lastMessageEnd is when a message of any connection was last handled, as a duration since startTime.
	lastMessageEnd atomic.Int64
	startTime      time.Time
}

func (r *replica) serveClients(ctx context.Context, listener net.Listener) {
	server := &clientServer{
		replica:   r,
		startTime: time.Now(),
		tlsConfig: transport.NewServerConfig(transport.ClientProtocol, r.getCertificate),
		limiter:   transport.NewHandshakeLimiter(getCoreCount() / 2),
	}
	_, maxUnauthenticated := computeConnectionLimits(r.fileLimit)
	acceptor := &acceptor{listener: listener, maxUnauthenticated: maxUnauthenticated, timeout: clientAuthenticationTimeout, monitor: r.monitor}
	acceptor.run(ctx, server.serveConnection)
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
	defer conn.Close()
	s.monitor.handshakeCount.Add(1)
	s.monitor.clientConnectionCount.Add(1)
	defer s.monitor.clientConnectionCount.Add(-1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client := &clientConn{ctx: ctx, replica: s.replica, conn: conn, accepted: accepted, mayResume: newWakeup()}
	client.Connection = s.frontend.Accept(conn, conn.GetExporterValue(), client)
	var ownEnd int64
	for effects := (&frontend.Effects{}); ; conn.WaitForSpace(clientBackpressureBytes) {
		frame, err := conn.ReadFrame()
		if err != nil {
			client.Close()
			return
		}
		effects.Now = time.Now()
		lastEnd := s.lastMessageEnd.Load()
		effects.IsBusy = lastEnd != ownEnd && effects.Now.Sub(s.startTime)-time.Duration(lastEnd) < busyGap
		client.HandleMessage(frame, effects)
		effects.Flush(conn)
		ownEnd = int64(time.Since(s.startTime))
		s.lastMessageEnd.Store(ownEnd)
		for client.IsBlocked() {
			conn.Flush() // Earlier replies need not wait too.
			select {
			case <-client.mayResume:
			case <-time.After(blockedPongInterval):
				client.QueueMessage(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_Pong{Pong: true}}, effects)
				effects.Flush(nil)
			case <-ctx.Done():
				return
			}
		}
		if delay := client.GetReadDelay(effects.Now); delay > 0 {
			conn.Flush()
			sleepFor(ctx, delay)
		}
	}
}
