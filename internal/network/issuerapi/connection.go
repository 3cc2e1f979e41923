package issuerapi

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// IdleTimeout is how long a caller keeps an idle connection to an issuer.
	IdleTimeout = 10 * time.Minute
	// exchangeTimeout bounds a dial, from its last queue notice on, and then a call.
	exchangeTimeout = 30 * time.Second
	// A firewall or load balancer that has lost its state drops a connection's bytes without closing it. So the calls of
	// an issuer that is silent for stallTimeout are also made on a new connection, which has twice that time.
	stallTimeout = 2 * time.Second
	// queuedTimeout replaces stallTimeout for a handshake that waits in the issuer's queue. If it fails there, the
	// issuer is overloaded, and the next retry is postponed by up to that time.
	queuedTimeout = 4 * transport.QueueNoticeInterval
	// PendingNoticeInterval is how often an issuer states that a call is still in progress.
	PendingNoticeInterval = stallTimeout / 2
)

var errNoResponse = fmt.Errorf("no response within %s: %w", exchangeTimeout, context.DeadlineExceeded)

// connectionError is the end of a connection, as opposed to that of one call.
type connectionError struct{ error }

func (e connectionError) Unwrap() error { return e.error }

// connection is one connection to an issuer, from the start of its dial. Its goroutine dials, and then reads.
type connection struct {
	endpoint *endpoint
	// members is the list under which the issuer's chain is verified.
	members *membership.MemberList
	// isNewHost subjects the connection to the issuer's pacing of logins, until the first response.
	isNewHost bool
	// lifetime has a connectionError as its cause.
	lifetime context.Context
	end      context.CancelCauseFunc
	// untilStall ends when the issuer has been silent for too long.
	untilStall  context.Context
	markStalled context.CancelFunc
	// established is closed once conn and certificates are set.
	established  chan struct{}
	conn         *transport.Conn
	certificates []*x509.Certificate
	// window holds the weights of all calls, and anonymousWindow of those without a credential.
	window, anonymousWindow *semaphore.Weighted

	// endpoint.mutex guards the rest.
	userCount int
	// calls holds those that await their response, abandoned ones included, by ascending ID.
	calls      []*openCall
	lastCallID uint64
	// sessionKeys has the public key that has opened each session (D2). A chain is public, so no other key may use it.
	sessionKeys map[wire.Digest][]byte
	// wasQueued reports a queue notice, hasAnswer a response, and hasCallIDs a message with a call ID.
	wasQueued, hasAnswer, hasCallIDs bool
	stallTimer, idleTimer            *time.Timer
}

// startConnection requires e.mutex.
func (e *endpoint) startConnection(members *membership.MemberList, isNewHost bool) *connection {
	c := &connection{
		endpoint:    e,
		members:     members,
		isNewHost:   isNewHost,
		established: make(chan struct{}),
		window:      semaphore.NewWeighted(CallWindowBytes),
		sessionKeys: map[wire.Digest][]byte{},
	}
	c.anonymousWindow = semaphore.NewWeighted(MaxAnonymousCallCount * ComputeCallWeight(0))
	c.lifetime, c.end = context.WithCancelCause(context.Background())
	c.untilStall, c.markStalled = context.WithCancel(context.Background())
	c.stallTimer = time.AfterFunc(e.getStallTimeout(), c.handleStall)
	c.idleTimer = time.AfterFunc(IdleTimeout, c.lockAndRetire)
	go func() {
		err := c.dialAndReceive()
		e.mutex.Lock()
		defer e.mutex.Unlock()
		c.retire()
		c.end(connectionError{err})
		c.stallTimer.Stop()
		c.idleTimer.Stop()
	}()
	return c
}

// getStallTimeout requires e.mutex.
func (e *endpoint) getStallTimeout() time.Duration {
	if e.hasStalled {
		return 2 * stallTimeout
	}
	return stallTimeout
}

// dialAndReceive returns the cause of the connection's end.
func (c *connection) dialAndReceive() error {
	e := c.endpoint
	timeout := time.AfterFunc(exchangeTimeout, func() { c.end(connectionError{errNoResponse}) })
	conn, err := e.dialIssuer(c.lifetime, c.members, c.isNewHost, func() {
		timeout.Reset(exchangeTimeout)
		e.mutex.Lock()
		defer e.mutex.Unlock()
		c.wasQueued = true
		c.stallTimer.Reset(queuedTimeout)
	})
	timeout.Stop()
	if err != nil {
		return err
	}
	e.mutex.Lock()
	c.conn, c.certificates = conn, conn.GetPeerCertificates()
	c.stallTimer.Stop()
	e.mutex.Unlock()
	close(c.established)
	defer conn.Close()
	context.AfterFunc(c.lifetime, conn.Close)
	for {
		if err := c.receiveResponse(); err != nil {
			return err
		}
	}
}

func (e *endpoint) dialIssuer(
	ctx context.Context, members *membership.MemberList, isNewHost bool, onQueued func(),
) (*transport.Conn, error) {
	config := &e.caller.config
	member := members.FindMember(config.Company)
	if member < 0 {
		return nil, fmt.Errorf("%w: company %q is not in the member list", ErrInvalid, config.Company)
	}
	tlsConfig := transport.NewClientConfig(transport.IssuerProtocol, members, member)
	if config.Enrollment != nil {
		transport.AddTicket(tlsConfig, CreateTicket(config.ClusterID, config.Enrollment, time.Now()))
	}
	if isNewHost {
		transport.MarkNewSession(tlsConfig)
	}
	options := transport.Options{MaxFrameBytes: maxResponseBytes, OnQueued: onQueued}
	dialed, err := transport.Dial(ctx, e.address, tlsConfig, options)
	isUntrusted := errors.Is(err, pki.ErrUntrustedChain) || errors.Is(err, pki.ErrWrongRole)
	if isUntrusted || errors.Is(err, transport.ErrWrongMember) {
		return nil, fmt.Errorf("%w: %w", ErrUntrusted, err)
	}
	return dialed, err
}

func (c *connection) waitUntilEstablished(ctx context.Context) (err error) {
	select {
	case <-c.established:
		return nil
	case <-c.lifetime.Done():
		err = context.Cause(c.lifetime)
	case <-ctx.Done():
		err = fmt.Errorf("connect: %w", ctx.Err())
	}
	c.endpoint.mutex.Lock()
	defer c.endpoint.mutex.Unlock()
	if c.wasQueued && c.conn == nil && !errors.Is(err, context.Canceled) {
		c.endpoint.caller.retries.Postpone(queuedTimeout)
	}
	return err
}

// isOutdated reports whether the issuer's chain must be verified again. It requires the mutex.
func (c *connection) isOutdated(members *membership.MemberList) bool {
	isExpired := func(certificate *x509.Certificate) bool { return time.Now().After(certificate.NotAfter) }
	return c.members.Version != members.Version || slices.ContainsFunc(c.certificates, isExpired)
}

func (c *connection) handleStall() {
	c.endpoint.mutex.Lock()
	defer c.endpoint.mutex.Unlock()
	c.endpoint.hasStalled = true
	c.retire()
	c.markStalled()
}

// retire gives the connection no further user, and closes it after the last. It requires the mutex.
func (c *connection) retire() {
	if c.endpoint.current == c {
		c.endpoint.current = nil
	}
	if c.userCount == 0 {
		c.end(connectionError{transport.ErrClosed})
	}
}

func (c *connection) lockAndRetire() {
	c.endpoint.mutex.Lock()
	defer c.endpoint.mutex.Unlock()
	c.retire()
}

// release ends a use. An abandoned dial continues, since the next call would repeat its handshake, unless it would
// hold a slot for new hosts at the issuer.
func (c *connection) release() {
	c.endpoint.mutex.Lock()
	defer c.endpoint.mutex.Unlock()
	c.userCount--
	if c.endpoint.current == c && (c.hasAnswer || !c.isNewHost) {
		c.idleTimer.Reset(IdleTimeout)
	} else if c.userCount == 0 {
		c.retire()
	}
}
