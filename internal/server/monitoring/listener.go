package monitoring

import (
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/rivenmoor/heptad/internal/network/transport"
)

// evictingListener serves at most maxConnectionCount connections. At that limit it closes the oldest one of the source
// that has the most, because a probe that waited behind silent connections would get the process restarted.
type evictingListener struct {
	net.Listener

	mutex   sync.Mutex
	hasRoom sync.Cond
	// connections is ordered from oldest to newest. An evicted one stays until its handler has ended.
	connections []*trackedConnection
	isClosed    bool
}

type trackedConnection struct {
	net.Conn
	listener *evictingListener
	source   netip.Prefix
}

func newEvictingListener(listener net.Listener) *evictingListener {
	l := &evictingListener{Listener: listener}
	l.hasRoom.L = &l.mutex
	return l
}

func (l *evictingListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.connections) >= maxConnectionCount && !l.isClosed {
		counts := map[netip.Prefix]int{}
		for _, connection := range l.connections {
			counts[connection.source]++
		}
		_ = slices.MaxFunc(l.connections, func(first, second *trackedConnection) int { // It returns the first maximum.
			return counts[first.source] - counts[second.source]
		}).Conn.Close()
		l.hasRoom.Wait()
	}
	connection := &trackedConnection{Conn: accepted, listener: l, source: transport.GetSource(accepted.RemoteAddr())}
	l.connections = append(l.connections, connection)
	return connection, nil
}

func (l *evictingListener) Close() error {
	l.mutex.Lock()
	l.isClosed = true
	l.hasRoom.Broadcast()
	l.mutex.Unlock()
	return l.Listener.Close()
}

func (c *trackedConnection) Close() error {
	l := c.listener
	l.mutex.Lock()
	l.connections = slices.DeleteFunc(l.connections, func(other *trackedConnection) bool { return other == c })
	l.hasRoom.Signal()
	l.mutex.Unlock()
	return c.Conn.Close()
}
