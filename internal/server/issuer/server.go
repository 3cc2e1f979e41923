package issuer

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/base/admission"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/network/transport"
)

const (
	// maxRedeemedTicketCount exceeds the connections that a replica opens during a ticket's lifetime.
	maxRedeemedTicketCount = 1 << 14
	// requestTimeout bounds a handshake, and the wait for each complete request.
	requestTimeout   = 15 * time.Second
	acceptRetryDelay = 50 * time.Millisecond
)

// loginWindow bounds the logins between their handshake and their response. A new host opens its channels to all
// replicas in that time (R10), so this also paces its gateway and the replicas. TargetDuration exceeds three round
// trips between sites, and is below the delay after which a host takes its requests for stalled. In the order of
// arrival, a lasting excess would admit each login shortly before its caller's deadline.
var loginWindow = admission.WindowConfig{
	MinSize: 32, InitialSize: 128, MaxSize: 1024, TargetDuration: 400 * time.Millisecond, MaxDuration: 5 * time.Second,
	PrefersNewest: true,
}

// serveListener closes listener when ctx ends, and returns once every connection has ended.
func (s *service) serveListener(ctx context.Context, listener net.Listener) {
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	tlsConfig := transport.NewServerConfig(transport.IssuerProtocol, s.certificate.Load)
	limiter := transport.NewHandshakeLimiter(runtime.GOMAXPROCS(0) / 2)
	var handlers sync.WaitGroup
	defer handlers.Wait()
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // Such as exhausted file descriptors.
			s.failureLogLimiter.Do(func() { s.logger.Warn("accept failed", "error", err) })
			time.Sleep(acceptRetryDelay)
			continue
		}
		connectionContext, cancel := context.WithCancel(ctx)
		context.AfterFunc(connectionContext, func() { _ = socket.Close() })
		entry := s.connections.addEntry(cancel)
		handlers.Go(func() {
			defer s.connections.removeEntry(entry)
			s.serveConnection(connectionContext, entry, socket, tlsConfig, limiter)
		})
	}
}

// redeemTicket reports whether ticket is the replica's and unused. Anyone on the path can copy it.
func (s *service) redeemTicket(ticket []byte) bool {
	id, isValid := issuerapi.VerifyTicket(s.clusterID, s.enrollmentKey, ticket, time.Now())
	if !isValid {
		return false
	}
	isRedeemed, _ := s.redeemedTickets.ContainsOrAdd(id, struct{}{})
	return !isRedeemed
}

func (s *service) serveConnection(
	ctx context.Context, entry *connectionEntry, socket net.Conn, tlsConfig *tls.Config,
	limiter transport.HandshakeLimiter,
) {
	c := &connection{
		service: s, entry: entry, source: transport.GetSource(socket.RemoteAddr()), endLogin: func(bool) {},
		cancels: map[uint64]context.CancelFunc{}, timeout: time.AfterFunc(requestTimeout, entry.cancel),
		idleTimeout: requestTimeout,
	}
	defer c.timeout.Stop()
	defer func() { c.endLogin(false) }()
	var err error
	c.conn, err = transport.Accept(ctx, socket, tlsConfig, limiter, transport.Options{
		MaxFrameBytes:    issuerapi.MaxRequestBytes,
		MaxQueuedBytes:   1, // An empty queue takes one message of any size.
		SendsQueueNotice: true,
		OnAdmission:      func() { s.connections.setClass(entry, classAnonymous) },
		AdmitNewSession: func() error {
			c.timeout.Stop()
			defer c.timeout.Reset(requestTimeout)
			release, err := s.loginStarts.Acquire(ctx, c.source)
			if err == nil {
				c.endLogin = release
			}
			return err
		},
		RedeemTicket: func(ticket []byte) bool {
			c.isReserved = s.redeemTicket(ticket)
			if c.isReserved {
				s.connections.setClass(entry, classReserved)
			}
			return c.isReserved
		},
	})
	if err == nil {
		c.serveCalls(ctx)
	}
}
