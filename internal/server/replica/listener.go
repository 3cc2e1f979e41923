package replica

import (
	"container/list"
	"context"
	"net"
	"sync"
	"time"
)

const (
	// minAuthenticationTime protects a new connection from eviction, so that a burst of correct
	// clients waits in the kernel's backlog instead of evicting each other.
	minAuthenticationTime = time.Second
	acceptRetryDelay      = 2 * time.Millisecond
)

// acceptor accepts connections and bounds those that have not authenticated, in number and in
// time (R1). At the bound it evicts the oldest, so silent dialers cannot lock others out.
type acceptor struct {
	listener           net.Listener
	maxUnauthenticated int
	timeout            time.Duration
	monitor            *monitor

	mutex           sync.Mutex
	unauthenticated list.List // Of *acceptedConn, oldest first.
}

type acceptedConn struct {
	tcp        net.Conn
	acceptor   *acceptor
	acceptTime time.Time
	element    *list.Element
	timer      *time.Timer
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
		accepted := &acceptedConn{tcp: tcp, acceptor: a, acceptTime: time.Now()}
		accepted.timer = time.AfterFunc(a.timeout, accepted.close)
		a.mutex.Lock()
		accepted.element = a.unauthenticated.PushBack(accepted)
		a.mutex.Unlock()
		connections.Go(func() {
			defer context.AfterFunc(ctx, accepted.close)()
			defer accepted.endAuthentication()
			defer accepted.close()
			serve(ctx, accepted)
		})
	}
}

func (a *acceptor) makeSpace() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.unauthenticated.Len() < a.maxUnauthenticated {
		return true
	}
	oldest := a.unauthenticated.Front().Value.(*acceptedConn)
	if time.Since(oldest.acceptTime) < minAuthenticationTime {
		return false
	}
	a.unauthenticated.Remove(oldest.element)
	oldest.close()
	return true
}

func (c *acceptedConn) close() { _ = c.tcp.Close() }

// endAuthentication exempts the connection from the acceptor's bounds. It may be repeated.
func (c *acceptedConn) endAuthentication() {
	c.timer.Stop()
	c.acceptor.mutex.Lock()
	defer c.acceptor.mutex.Unlock()
	c.acceptor.unauthenticated.Remove(c.element)
}
