package agent

import (
	"container/list"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"github.com/rivenmoor/heptad/internal/network/transport"
)

const (
	maxConnectionCount = 1 << 14
	// reservedDescriptorCount is for credential directories, files, and connections to replicas and issuers.
	reservedDescriptorCount = maxWorkloadCount + 256
	evictionLogInterval     = time.Minute
	// minEvictionAge exempts a connection that was just accepted, or is between two requests, from eviction.
	minEvictionAge = time.Second
)

// computeConnectionLimit stays below the limit of open files, at which Accept would fail and evict nothing.
func computeConnectionLimit() int {
	files := syscall.Rlimit{Cur: maxConnectionCount + reservedDescriptorCount}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // Fails only for an unknown resource.
	descriptorCount := int(min(files.Cur, maxConnectionCount+reservedDescriptorCount))
	return max(descriptorCount/2, descriptorCount-reservedDescriptorCount)
}

// connectionLimiter is a listener that makes room at its limit: it closes the least recently used connection
// that has been unprotected for minEvictionAge. So leaked connections lock nobody out. It passes over the sources with
// few such connections, so one address's flood closes no other's.
type connectionLimiter struct {
	net.Listener
	limit  int
	logger *slog.Logger
	// lastLogTime belongs to the goroutine that calls Accept.
	lastLogTime time.Time

	mutex           sync.Mutex
	hasRoom         sync.Cond
	connectionCount int
	// evictable holds *limitedConnection, the least recently used first.
	evictable list.List
	// evictableCounts has the number of elements of evictable for each source with any.
	evictableCounts map[netip.Prefix]int
	isClosed        bool
}

// limitedConnection's fields other than Conn, limiter and source need limiter.mutex.
type limitedConnection struct {
	net.Conn
	limiter *connectionLimiter
	source  netip.Prefix
	// element is nil unless the connection is evictable.
	element        *list.Element
	evictionTime   time.Time
	cancelRequests context.CancelFunc
	isClosed       bool
}

func newConnectionLimiter(listener net.Listener, limit int, logger *slog.Logger) *connectionLimiter {
	limiter := &connectionLimiter{Listener: listener, limit: limit, logger: logger}
	limiter.hasRoom.L = &limiter.mutex
	return limiter
}

// Accept waits at the limit until a connection closes or reaches its evictionTime.
func (l *connectionLimiter) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.connectionCount >= l.limit && !l.isClosed {
		if l.evictable.Len() == 0 {
			l.hasRoom.Wait()
			continue
		}
		oldest := l.evictable.Front().Value.(*limitedConnection)
		if delay := time.Until(oldest.evictionTime); delay > 0 {
			timer := time.AfterFunc(delay, l.wakeAccept)
			l.hasRoom.Wait()
			timer.Stop()
			continue
		}
		// The sources that are not passed over have at least half of the evictable connections.
		if 2*l.evictableCounts[oldest.source] < l.evictable.Len()/len(l.evictableCounts) {
			oldest.appendToEvictable()
			continue
		}
		oldest.release()
		oldest.cancelRequests() // A request that has just arrived must send no write.
		_ = oldest.Conn.Close() // It has no response to lose.
		if time.Since(l.lastLogTime) > evictionLogInterval {
			l.lastLogTime = time.Now()
			l.logger.Warn("closing idle connections at the limit; a client may leak them", "limit", l.limit)
		}
	}
	connection := &limitedConnection{
		Conn: accepted, limiter: l, source: transport.GetSource(accepted.RemoteAddr()), cancelRequests: func() {},
	}
	connection.appendToEvictable()
	l.connectionCount++
	return connection, nil
}

// wakeAccept takes the mutex, so that its signal cannot precede the Wait in Accept.
func (l *connectionLimiter) wakeAccept() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hasRoom.Signal()
}

func (l *connectionLimiter) isAtLimit() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.connectionCount >= l.limit
}

func (l *connectionLimiter) Close() error {
	l.mutex.Lock()
	l.isClosed = true
	l.hasRoom.Broadcast()
	l.mutex.Unlock()
	return l.Listener.Close()
}

func (c *limitedConnection) Close() error {
	c.limiter.mutex.Lock()
	c.release()
	c.limiter.mutex.Unlock()
	return c.Conn.Close()
}

// release needs the mutex.
func (c *limitedConnection) release() {
	if !c.isClosed {
		c.removeFromEvictable()
		c.isClosed = true
		c.limiter.connectionCount--
		c.limiter.hasRoom.Signal()
	}
}

// appendToEvictable needs the mutex.
func (c *limitedConnection) appendToEvictable() {
	if !c.isClosed {
		c.removeFromEvictable()
		c.element, c.evictionTime = c.limiter.evictable.PushBack(c), time.Now().Add(minEvictionAge)
		if c.limiter.evictableCounts == nil {
			c.limiter.evictableCounts = map[netip.Prefix]int{}
		}
		c.limiter.evictableCounts[c.source]++
		c.limiter.hasRoom.Signal()
	}
}

// removeFromEvictable needs the mutex.
func (c *limitedConnection) removeFromEvictable() {
	if c.element != nil {
		c.limiter.evictable.Remove(c.element)
		c.element = nil
		c.limiter.evictableCounts[c.source]--
		if c.limiter.evictableCounts[c.source] == 0 {
			delete(c.limiter.evictableCounts, c.source)
		}
	}
}

func findLimitedConnection(connection net.Conn) *limitedConnection {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	return connection.(*limitedConnection)
}

type connectionKey struct{}

// attachConnection is an http.Server's ConnContext.
func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	c := findLimitedConnection(connection)
	c.limiter.mutex.Lock()
	defer c.limiter.mutex.Unlock()
	ctx, c.cancelRequests = context.WithCancel(context.WithValue(ctx, connectionKey{}, c))
	return ctx
}

// recordConnectionState is an http.Server's ConnState. A connection is idle only once its response is sent.
func recordConnectionState(connection net.Conn, state http.ConnState) {
	c := findLimitedConnection(connection)
	c.limiter.mutex.Lock()
	defer c.limiter.mutex.Unlock()
	if state == http.StateClosed {
		c.cancelRequests()
	} else {
		c.appendToEvictable()
	}
}

// protectConnection exempts the connection of a request's context from eviction until it is idle again.
func protectConnection(ctx context.Context) {
	c := ctx.Value(connectionKey{}).(*limitedConnection)
	c.limiter.mutex.Lock()
	defer c.limiter.mutex.Unlock()
	c.removeFromEvictable()
}

// unprotectConnection ends the exemption before a wait that a caller without a token can prolong, such as the flush
// of the response.
func unprotectConnection(ctx context.Context) {
	c := ctx.Value(connectionKey{}).(*limitedConnection)
	c.limiter.mutex.Lock()
	defer c.limiter.mutex.Unlock()
	c.appendToEvictable()
}
