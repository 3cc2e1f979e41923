// Package acceptor accepts TCP connections, and bounds those that have not authenticated.
package acceptor

import (
	"cmp"
	"container/list"
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/base/admission"
	"github.com/rivenmoor/heptad/internal/base/retry"
)

const (
	// A new connection is protected from eviction, so that a burst of correct clients waits in the kernel's backlog
	// instead of discarding each other's handshakes. The protection lasts as long as silent dialers still
	// leave minAcceptsPerSecond, and at least minAuthenticationTime.
	minAuthenticationTime = time.Second
	minAcceptsPerSecond   = 1024
	acceptRetryDelay      = 2 * time.Millisecond
)

// Acceptor accepts connections and bounds those that have not authenticated, in number and in
// time (R1). At the bound it evicts the oldest, so silent dialers cannot lock others out.
type Acceptor struct {
	Listener           net.Listener
	MaxUnauthenticated int
	// MaxOpen, if not zero, bounds the connections with and without authentication together.
	MaxOpen int
	// Timeout closes a connection that has not authenticated.
	Timeout time.Duration
	// LogWarning receives each failed accept, possibly hundreds a second, so it should limit its rate.
	LogWarning func(message string, attributes ...any)

	mutex sync.Mutex
	// All hold *Conn, oldest first. Those in served have had an answer without authentication.
	queued, unserved, served, authenticated list.List
	window                                  *admission.Window[netip.Prefix]
}

// Conn is an accepted connection.
type Conn struct {
	TCP          net.Conn
	acceptor     *Acceptor
	acceptTime   time.Time
	cancel       context.CancelFunc
	owner        *list.List // Nil once the connection is removed.
	element      *list.Element
	timer        *time.Timer
	endAdmission func(isCompleted bool)
	// HandshakeContext ends when the connection is evicted or closed.
	HandshakeContext context.Context
	// isLink is guarded by the acceptor's mutex.
	isLink bool
	// onClose is not nil once the connection is retained.
	onClose atomic.Pointer[func()]
}

// Run calls serve on a new goroutine for each connection. When ctx ends it closes the listener and
// every connection, and waits for those goroutines.
func (a *Acceptor) Run(ctx context.Context, serve func(context.Context, *Conn)) {
	var connections sync.WaitGroup
	defer connections.Wait()
	context.AfterFunc(ctx, func() { _ = a.Listener.Close() })
	backoff := retry.Backoff{MinDelay: acceptRetryDelay, MaxDelay: acceptRetryDelay}
	for ctx.Err() == nil {
		tcp, err := a.Listener.Accept()
		if err != nil {
			if backoff.Wait(ctx) == nil {
				a.LogWarning("cannot accept a connection", "address", a.Listener.Addr().String(), "error", err)
			}
			continue
		}
		for !a.makeSpace() && ctx.Err() == nil {
			_ = backoff.Wait(ctx)
		}
		accepted := a.addConnection(ctx, tcp)
		connections.Go(func() {
			defer context.AfterFunc(ctx, accepted.close)()
			serve(ctx, accepted)
			if accepted.onClose.Load() == nil {
				a.removeConnection(accepted)
			}
		})
	}
}

func (a *Acceptor) addConnection(ctx context.Context, tcp net.Conn) *Conn {
	accepted := &Conn{TCP: tcp, acceptor: a, acceptTime: time.Now(), endAdmission: func(bool) {}}
	accepted.HandshakeContext, accepted.cancel = context.WithCancel(ctx)
	accepted.timer = time.AfterFunc(a.Timeout, accepted.close)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	accepted.moveTo(&a.unserved)
	return accepted
}

func (a *Acceptor) removeConnection(accepted *Conn) {
	accepted.timer.Stop()
	accepted.endAdmission(false)
	accepted.close()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	accepted.moveTo(nil)
}

// makeSpace reports whether a connection can be added. It evicts a served connection first, which discards no work.
func (a *Acceptor) makeSpace() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.evictQueuedIfFull()
	limit := a.MaxUnauthenticated
	if a.MaxOpen > 0 {
		limit = max(1, min(limit, a.MaxOpen-a.authenticated.Len()))
	}
	if a.unserved.Len()+a.served.Len() < limit {
		return true
	}
	oldest := cmp.Or(a.served.Front(), a.unserved.Front()).Value.(*Conn)
	protectionTime := max(minAuthenticationTime, time.Duration(limit)*time.Second/minAcceptsPerSecond)
	if oldest.owner == &a.unserved && time.Since(oldest.acceptTime) < protectionTime {
		return false
	}
	oldest.moveTo(nil)
	oldest.close()
	return true
}

// moveTo needs the acceptor's mutex.
func (c *Conn) moveTo(owner *list.List) {
	if c.owner != nil {
		c.owner.Remove(c.element)
	}
	c.owner = owner
	if owner != nil {
		c.element = owner.PushBack(c)
	}
}

// moveBetween does nothing unless the connection is in source. Its protection from eviction starts again.
func (c *Conn) moveBetween(source, target *list.List) {
	c.acceptor.mutex.Lock()
	defer c.acceptor.mutex.Unlock()
	if c.owner == source {
		c.moveTo(target)
		c.acceptTime = time.Now()
	}
}

// close also takes a waiting handshake out of its queue.
func (c *Conn) close() {
	_ = c.TCP.Close()
	c.cancel()
	if onClose := c.onClose.Load(); onClose != nil {
		(*onClose)()
	}
}

// Retain keeps the connection open and counted after the serve function of Run has returned, for a new owner such as an
// event loop. That owner calls Release at the connection's end, also after Run has ended. A timeout or an eviction
// calls onClose, which must make the owner close the connection. It must not block, and may be called repeatedly.
func (c *Conn) Retain(onClose func()) {
	if c.onClose.CompareAndSwap(nil, &onClose) && c.HandshakeContext.Err() != nil {
		onClose()
	}
}

// Release closes and removes a retained connection. It may be repeated, and may precede Retain.
func (c *Conn) Release() {
	ignoreClose := func() {}
	c.onClose.Store(&ignoreClose)
	c.acceptor.removeConnection(c)
}

// MarkServed records that an unauthenticated connection has had an answer, as to the issuer check of a login.
func (c *Conn) MarkServed() {
	c.endAdmission(true)
	c.moveBetween(&c.acceptor.unserved, &c.acceptor.served)
}

// EndAuthentication exempts the connection from eviction and the timeout. It may be repeated.
func (c *Conn) EndAuthentication() {
	c.endAdmission(true)
	c.timer.Stop()
	c.acceptor.mutex.Lock()
	defer c.acceptor.mutex.Unlock()
	if c.owner != nil {
		c.moveTo(&c.acceptor.authenticated)
		c.acceptor.limitAuthenticated(c)
	}
}
