package replica

import (
	"cmp"
	"container/list"
	"context"
	"net"
	"sync"
	"time"
)

const (
	// A new connection is protected from eviction, so that a burst of correct clients waits in the kernel's backlog
	// instead of discarding each other's handshakes. The protection lasts as long as silent dialers still
	// leave minAcceptsPerSecond, and at least minAuthenticationTime.
	minAuthenticationTime = time.Second
	minAcceptsPerSecond   = 1024
	acceptRetryDelay      = 2 * time.Millisecond
)

// acceptor accepts connections and bounds those that have not authenticated, in number and in
// time (R1). At the bound it evicts the oldest, so silent dialers cannot lock others out.
type acceptor struct {
	listener           net.Listener
	maxUnauthenticated int
	// maxOpen, if not zero, bounds the connections with and without authentication together.
	maxOpen int
	timeout time.Duration
	monitor *monitor

	mutex sync.Mutex
	// All hold *acceptedConn, oldest first. Those in served have had an answer without authentication.
	unserved, served, authenticated list.List
}

type acceptedConn struct {
	tcp        net.Conn
	acceptor   *acceptor
	acceptTime time.Time
	cancel     context.CancelFunc
	owner      *list.List // Nil once the connection is removed.
	element    *list.Element
	timer      *time.Timer
	// handshakeContext ends with close.
	handshakeContext context.Context
}

// run calls serve on a new goroutine for each connection. When ctx ends it closes the listener and
// every connection, and waits for those goroutines.
func (a *acceptor) run(ctx context.Context, serve func(context.Context, *acceptedConn)) {
	var connections sync.WaitGroup
	defer connections.Wait()
	context.AfterFunc(ctx, func() { _ = a.listener.Close() })
	for ctx.Err() == nil {
		tcp, err := a.listener.Accept()
		if err != nil {
			if sleepFor(ctx, acceptRetryDelay) {
				a.monitor.logWarning("cannot accept a connection", "address", a.listener.Addr().String(), "error", err)
			}
			continue
		}
		for !a.makeSpace() && ctx.Err() == nil {
			sleepFor(ctx, acceptRetryDelay)
		}
		accepted := a.addConnection(ctx, tcp)
		connections.Go(func() {
			defer context.AfterFunc(ctx, accepted.close)()
			defer a.removeConnection(accepted)
			serve(ctx, accepted)
		})
	}
}

func (a *acceptor) addConnection(ctx context.Context, tcp net.Conn) *acceptedConn {
	accepted := &acceptedConn{tcp: tcp, acceptor: a, acceptTime: time.Now()}
	accepted.handshakeContext, accepted.cancel = context.WithCancel(ctx)
	accepted.timer = time.AfterFunc(a.timeout, accepted.close)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	accepted.moveTo(&a.unserved)
	return accepted
}

func (a *acceptor) removeConnection(accepted *acceptedConn) {
	accepted.timer.Stop()
	accepted.close()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	accepted.moveTo(nil)
}

// makeSpace reports whether a connection can be added. It evicts a served connection first, which discards no work.
func (a *acceptor) makeSpace() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	limit := a.maxUnauthenticated
	if a.maxOpen > 0 {
		limit = max(1, min(limit, a.maxOpen-a.authenticated.Len()))
	}
	if a.unserved.Len()+a.served.Len() < limit {
		return true
	}
	oldest := cmp.Or(a.served.Front(), a.unserved.Front()).Value.(*acceptedConn)
	protectionTime := max(minAuthenticationTime, time.Duration(limit)*time.Second/minAcceptsPerSecond)
	if oldest.owner == &a.unserved && time.Since(oldest.acceptTime) < protectionTime {
		return false
	}
	oldest.moveTo(nil)
	oldest.close()
	return true
}

// moveTo needs the acceptor's mutex.
func (c *acceptedConn) moveTo(owner *list.List) {
	if c.owner != nil {
		c.owner.Remove(c.element)
	}
	c.owner = owner
	if owner != nil {
		c.element = owner.PushBack(c)
	}
}

// close also takes a waiting handshake out of its queue.
func (c *acceptedConn) close() {
	_ = c.tcp.Close()
	c.cancel()
}

// markServed records that an unauthenticated connection has had an answer, as to the issuer check of a login.
func (c *acceptedConn) markServed() {
	c.acceptor.mutex.Lock()
	defer c.acceptor.mutex.Unlock()
	if c.owner == &c.acceptor.unserved {
		c.moveTo(&c.acceptor.served)
	}
}

// endAuthentication exempts the connection from eviction and the timeout. It may be repeated.
func (c *acceptedConn) endAuthentication() {
	c.timer.Stop()
	c.acceptor.mutex.Lock()
	defer c.acceptor.mutex.Unlock()
	if c.owner != nil {
		c.moveTo(&c.acceptor.authenticated)
	}
}
