package issuerapi

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	maxConnectionCount = 4
	// IdleTimeout is how long a caller keeps one idle connection to an issuer. It keeps more for spareIdleTimeout.
	IdleTimeout      = 10 * time.Minute
	spareIdleTimeout = 2 * time.Second
	// exchangeTimeout bounds a call whose context has no earlier deadline. It counts from the last queue notice.
	exchangeTimeout = 30 * time.Second
	// A firewall or load balancer that has lost its state drops a connection's bytes without closing it. So a call
	// whose issuer is silent for stallTimeout is also made on a new connection, which has twice that time.
	stallTimeout = 2 * time.Second
	// queuedTimeout replaces stallTimeout for a handshake that waits in the issuer's queue. If it fails there, the
	// issuer is overloaded, and the next retry is postponed by up to that time.
	queuedTimeout = 4 * transport.QueueNoticeInterval
	// PendingNoticeInterval is how often an issuer states that a call is still in progress.
	PendingNoticeInterval = stallTimeout / 2
)

// endpoint holds the connections to one issuer.
type endpoint struct {
	config  *Config
	address string
	// retries is shared by all endpoints of a Caller.
	retries *retry.Budget
	// permits holds one element per call in progress.
	permits       chan struct{}
	lastAdmission atomic.Pointer[admission]

	mutex           sync.Mutex
	idleConnections []*connection
	isClosed        bool
}

type connection struct {
	*transport.Conn
	// certificates is the issuer's chain, which was verified under members.
	certificates []*x509.Certificate
	members      *membership.MemberList
	idleTimer    *time.Timer
}

// close closes the idle connections, and the others as their calls end.
func (e *endpoint) close() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isClosed = true
	for _, idle := range e.idleConnections {
		idle.idleTimer.Stop()
		idle.Close()
	}
	e.idleConnections = nil
}

// callIssuer returns call.resultCount results, or the failure of the whole call.
func (e *endpoint) callIssuer(ctx context.Context, call pendingCall) ([]*wire.IssuerResult, error) {
	response, err := e.exchangeOnAnyConnection(ctx, call)
	switch {
	case errors.Is(err, ErrUntrusted), errors.Is(err, ErrInvalid), errors.Is(err, ErrDenied):
		return nil, err
	case errors.As(err, &admissionError{}):
		return nil, fmt.Errorf("%w; issuer_address=%s", err, e.address)
	case err != nil:
		return nil, fmt.Errorf("%w: address=%s: %w", ErrUnavailable, e.address, err)
	case response.Failure != nil:
		return nil, decodeFailure(response.Failure)
	case len(response.Results) != call.resultCount:
		return nil, fmt.Errorf("%w: %d results, expected %d", ErrUnavailable, len(response.Results), call.resultCount)
	}
	return response.Results, nil
}

func (e *endpoint) exchangeOnAnyConnection(ctx context.Context, call pendingCall) (*wire.IssuerResponse, error) {
	select {
	case e.permits <- struct{}{}:
		defer func() { <-e.permits }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := startStallTimer(exchangeTimeout, func() { cancel(context.DeadlineExceeded) })
	defer timeout.Stop()
	call.onQueued = timeout.restart
	type outcome struct {
		response *wire.IssuerResponse
		err      error
	}
	// The first attempt keeps all its time, which a slow link or issuer needs, and only its failure is final.
	outcomes := make(chan outcome, 2)
	repeat := sync.OnceFunc(func() {
		if response := e.repeatExchange(ctx, call); response != nil {
			outcomes <- outcome{response: response}
		}
	})
	go func() {
		response, err := e.exchangeOnce(ctx, call, startStallTimer(stallTimeout, repeat))
		outcomes <- outcome{response, err}
	}()
	first := <-outcomes
	if errors.Is(first.err, context.Canceled) && errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		return nil, fmt.Errorf("no response within %s: %w", exchangeTimeout, context.DeadlineExceeded)
	}
	return first.response, first.err
}

// stallTimer expires when an attempt has waited for its issuer for timeout without a message.
type stallTimer struct {
	*time.Timer
	timeout time.Duration
}

func startStallTimer(timeout time.Duration, onStall func()) stallTimer {
	return stallTimer{Timer: time.AfterFunc(timeout, onStall), timeout: timeout}
}

func (t stallTimer) restart() { t.Reset(t.timeout) }

// repeatExchange returns nil if ctx ends without a response.
func (e *endpoint) repeatExchange(ctx context.Context, call pendingCall) *wire.IssuerResponse {
	for e.retries.Acquire(ctx) == nil {
		attemptContext, cancel := context.WithCancel(ctx)
		stall := startStallTimer(2*stallTimeout, cancel)
		response, err := e.exchangeOnNewConnection(attemptContext, call, stall)
		stall.Stop()
		cancel()
		if err == nil {
			return response
		}
	}
	return nil
}

func (e *endpoint) exchangeOnce(ctx context.Context, call pendingCall, stall stallTimer) (*wire.IssuerResponse, error) {
	defer stall.Stop()
	// An idle connection may have been closed by a restart of the issuer, so its failure is not final.
	if idle := e.takeIdleConnection(); idle != nil {
		response, err := e.exchangeMessages(ctx, idle, call, stall)
		if err == nil || errors.Is(err, ErrInvalid) || ctx.Err() != nil {
			return response, err
		}
	}
	return e.exchangeOnNewConnection(ctx, call, stall)
}

func (e *endpoint) exchangeOnNewConnection(
	ctx context.Context, call pendingCall, stall stallTimer,
) (*wire.IssuerResponse, error) {
	var wasQueued atomic.Bool
	dialed, err := e.dialIssuer(ctx, !call.admissionTime.IsZero(), func() {
		wasQueued.Store(true)
		call.onQueued()
		stall.Reset(queuedTimeout)
	})
	if err != nil {
		if wasQueued.Load() && !errors.Is(context.Cause(ctx), context.Canceled) {
			e.retries.Postpone(queuedTimeout)
		}
		return nil, err
	}
	return e.exchangeMessages(ctx, dialed, call, stall)
}

// exchangeMessages takes ownership of the connection.
func (e *endpoint) exchangeMessages(
	ctx context.Context, active *connection, call pendingCall, stall stallTimer,
) (*wire.IssuerResponse, error) {
	stall.Stop() // The check waits for the replicas.
	if err := e.checkAdmission(ctx, active.certificates, call.admissionTime); err != nil {
		active.Close()
		return nil, err
	}
	request := e.buildRequest(call, NewChannel(e.config.ClusterID, active.Conn))
	if size := request.SizeVT(); size > MaxRequestBytes {
		e.releaseConnection(active)
		return nil, fmt.Errorf("%w: %d bytes, limit %d", ErrInvalid, size, MaxRequestBytes)
	}
	stopAbort := context.AfterFunc(ctx, active.Close)
	response := &wire.IssuerResponse{IsPending: true}
	err := active.Send(request)
	for err == nil && response.IsPending {
		stall.restart()
		response, err = active.receiveResponse()
		if response.GetIsPending() && call.onPending != nil {
			call.onPending()
		}
	}
	if !stopAbort() {
		return nil, ctx.Err()
	}
	if err != nil {
		active.Close()
		return nil, err
	}
	e.releaseConnection(active)
	e.retries.Refill()
	return response, nil
}

func (c *connection) receiveResponse() (*wire.IssuerResponse, error) {
	frame, err := c.ReadFrame()
	if err != nil {
		return nil, err
	}
	response := &wire.IssuerResponse{}
	return response, wire.DecodeBounded(frame, response)
}

func (e *endpoint) buildRequest(call pendingCall, channel Channel) *wire.IssuerRequest {
	request := &wire.IssuerRequest{FormatVersion: wire.FormatVersion, Call: wire.Encode(call.buildMessage(channel)), ClusterId: e.config.ClusterID[:]}
	if call.credential != nil {
		request.CallerChain = call.credential.Chain
		request.CallerSignature = call.credential.Signer.Sign(channel.BuildCallBytes(request.Call))
	}
	return request
}

func (e *endpoint) getMembers() *membership.MemberList {
	if e.config.GetMembers != nil {
		return e.config.GetMembers()
	}
	return e.config.Members
}

func (e *endpoint) dialIssuer(ctx context.Context, isLogin bool, onQueued func()) (*connection, error) {
	members := e.getMembers()
	member := members.FindMember(e.config.Company)
	if member < 0 {
		return nil, fmt.Errorf("%w: company %q is not in the member list", ErrInvalid, e.config.Company)
	}
	tlsConfig := transport.NewClientConfig(transport.IssuerProtocol, members, member)
	if e.config.Enrollment != nil {
		transport.AddTicket(tlsConfig, CreateTicket(e.config.ClusterID, e.config.Enrollment, time.Now()))
	}
	if isLogin {
		transport.MarkNewSession(tlsConfig)
	}
	options := transport.Options{MaxFrameBytes: maxResponseBytes, OnQueued: onQueued}
	dialed, err := transport.Dial(ctx, e.address, tlsConfig, options)
	if errors.Is(err, transport.ErrWrongMember) || errors.Is(err, pki.ErrUntrustedChain) || errors.Is(err, pki.ErrWrongRole) {
		return nil, fmt.Errorf("%w: %w", ErrUntrusted, err)
	}
	if err != nil {
		return nil, err
	}
	return &connection{Conn: dialed, certificates: dialed.GetPeerCertificates(), members: members}, nil
}

func (e *endpoint) takeIdleConnection() *connection {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	last := len(e.idleConnections) - 1
	if last < 0 {
		return nil
	}
	idle := e.idleConnections[last]
	e.idleConnections = slices.Delete(e.idleConnections, last, last+1)
	idle.idleTimer.Stop()
	isExpired := func(certificate *x509.Certificate) bool { return time.Now().After(certificate.NotAfter) }
	if idle.members.Version != e.getMembers().Version || slices.ContainsFunc(idle.certificates, isExpired) {
		idle.Close()
		return nil
	}
	return idle
}

func (e *endpoint) releaseConnection(idle *connection) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isClosed {
		idle.Close()
		return
	}
	e.idleConnections = append(e.idleConnections, idle)
	expiryTime := time.Now().Add(IdleTimeout)
	idle.idleTimer = time.AfterFunc(spareIdleTimeout, func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		switch index := slices.Index(e.idleConnections, idle); {
		case index < 0:
		case len(e.idleConnections) == 1 && time.Now().Before(expiryTime):
			idle.idleTimer.Reset(time.Until(expiryTime))
		default:
			e.idleConnections = slices.Delete(e.idleConnections, index, index+1)
			idle.Close()
		}
	})
}
