package issuer

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/network/transport"
)

const (
	maxConnectionCount = 4096
	// requestTimeout bounds a handshake, and the wait for each complete request.
	requestTimeout   = 15 * time.Second
	acceptRetryDelay = 50 * time.Millisecond
)

// connectionTable bounds the open connections. When it is full, a new connection evicts the oldest
// anonymous one, or else the least recently used: refusing instead would let idle connections lock
// out the replica. Callers repeat an interrupted call.
type connectionTable struct {
	capacity int

	mutex sync.Mutex
	// Both hold *connectionEntry, oldest first.
	anonymous, authenticated list.List
}

type connectionEntry struct {
	cancel  context.CancelFunc
	owner   *list.List // Nil once the entry is removed.
	element *list.Element
}

func (e *connectionEntry) moveTo(owner *list.List) {
	if e.owner != nil {
		e.owner.Remove(e.element)
	}
	if e.owner = owner; owner != nil {
		e.element = owner.PushBack(e)
	}
}

func (t *connectionTable) addEntry(cancel context.CancelFunc) *connectionEntry {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.anonymous.Len()+t.authenticated.Len() >= t.capacity {
		oldest := t.anonymous.Front()
		if oldest == nil {
			oldest = t.authenticated.Front()
		}
		evicted := oldest.Value.(*connectionEntry)
		evicted.moveTo(nil)
		evicted.cancel()
	}
	entry := &connectionEntry{cancel: cancel}
	entry.moveTo(&t.anonymous)
	return entry
}

func (t *connectionTable) markAuthenticated(entry *connectionEntry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry.owner != nil {
		entry.moveTo(&t.authenticated)
	}
}

func (t *connectionTable) removeEntry(entry *connectionEntry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry.moveTo(nil)
	entry.cancel()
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

func (s *service) serveConnection(ctx context.Context, entry *connectionEntry, socket net.Conn, tlsConfig *tls.Config, limiter transport.HandshakeLimiter) {
	timeout := time.AfterFunc(requestTimeout, entry.cancel)
	defer timeout.Stop()
	// A caller waits for each response, so the send queue needs room for one message only.
	connection, err := transport.Accept(ctx, socket, tlsConfig, limiter, transport.Options{MaxFrameBytes: issuerapi.MaxRequestBytes, MaxQueuedBytes: 1})
	if err != nil {
		return
	}
	defer connection.Close()
	channel := issuerapi.NewChannel(s.clusterID, connection)
	for {
		frame, err := connection.ReadFrame()
		if err != nil || !timeout.Stop() {
			return
		}
		response, isAuthenticated := s.handleRequest(ctx, channel, frame)
		if isAuthenticated {
			s.connections.markAuthenticated(entry)
		}
		if connection.Send(response) != nil {
			return
		}
		timeout.Reset(requestTimeout)
	}
}
