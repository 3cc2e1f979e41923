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
	"github.com/rivenmoor/heptad/internal/wire"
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
// trips between sites, and is below the delay after which a host takes its requests for stalled.
var loginWindow = admission.WindowConfig{
	MinSize: 32, InitialSize: 128, MaxSize: 1024, TargetDuration: 400 * time.Millisecond, MaxDuration: 5 * time.Second,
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

func (s *service) serveConnection(ctx context.Context, entry *connectionEntry, socket net.Conn, tlsConfig *tls.Config, limiter transport.HandshakeLimiter) {
	timeout := time.AfterFunc(requestTimeout, entry.cancel)
	defer timeout.Stop()
	isReserved, idleTimeout, endLogin := false, requestTimeout, func(bool) {}
	defer func() { endLogin(false) }()
	connection, err := transport.Accept(ctx, socket, tlsConfig, limiter, transport.Options{
		MaxFrameBytes: issuerapi.MaxRequestBytes,
		// A caller waits for each response, so the send queue needs room for one message only.
		MaxQueuedBytes:   1,
		SendsQueueNotice: true,
		OnAdmission:      func() { s.connections.setClass(entry, classAnonymous) },
		AdmitNewSession: func() error {
			timeout.Stop()
			defer timeout.Reset(requestTimeout)
			release, err := s.loginStarts.Acquire(ctx, transport.GetSource(socket.RemoteAddr()))
			if err == nil {
				endLogin = release
			}
			return err
		},
		RedeemTicket: func(ticket []byte) bool {
			isReserved = s.redeemTicket(ticket)
			if isReserved {
				s.connections.setClass(entry, classReserved)
			}
			return isReserved
		},
	})
	if err != nil {
		return
	}
	defer connection.Close()
	channel := issuerapi.NewChannel(s.clusterID, connection)
	for frame := range receiveRequests(ctx, connection, entry.cancel) {
		if !timeout.Stop() {
			return
		}
		stopNotices := s.startPendingNotices(connection)
		if !isReserved && s.waitForProcessor(ctx, socket.RemoteAddr()) != nil {
			stopNotices()
			return
		}
		response, isAuthenticated := s.handleRequest(ctx, channel, frame)
		stopNotices()
		endLogin(isAuthenticated)
		if isAuthenticated {
			idleTimeout = issuerapi.IdleTimeout + requestTimeout
			s.connections.setClass(entry, classAuthenticated)
		}
		connection.WaitForSpace(0)
		if connection.Send(response) != nil {
			return
		}
		timeout.Reset(idleTimeout)
	}
}

// waitForProcessor starts calls no faster than the Go scheduler runs those already started. The replica's calls
// bypass it, and so compete with only a few others.
func (s *service) waitForProcessor(ctx context.Context, remote net.Addr) error {
	if err := s.callStarts.Acquire(ctx, transport.GetSource(remote)); err != nil {
		return err
	}
	s.callStarts.Release()
	return ctx.Err()
}

// receiveRequests reads during a call too, and calls cancel when the connection ends, which drops an abandoned call.
func receiveRequests(ctx context.Context, connection *transport.Conn, cancel context.CancelFunc) <-chan []byte {
	frames := make(chan []byte)
	go func() {
		defer close(frames)
		defer cancel()
		for {
			frame, err := connection.ReadFrame()
			if err != nil {
				return
			}
			select {
			case frames <- frame:
			case <-ctx.Done():
				return
			}
		}
	}()
	return frames
}

// startPendingNotices keeps a caller from repeating a slow call. No notice follows the return of stop.
func (s *service) startPendingNotices(connection *transport.Conn) (stop func()) {
	stopped, initialReadCount := make(chan struct{}), s.answeredReadCount.Load()
	go func() {
		for delay := issuerapi.BusyNoticeDelay; ; delay = issuerapi.PendingNoticeInterval {
			select {
			case <-time.After(delay):
				if delay == issuerapi.BusyNoticeDelay && s.answeredReadCount.Load() == initialReadCount {
					continue // Another issuer may reach the cluster.
				}
				_ = connection.Send(&wire.IssuerResponse{IsPending: true}) // The reader detects a failed connection.
			case <-stopped:
				return
			}
		}
	}()
	return func() { stopped <- struct{}{} }
}
