package proxy

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	segmentBytes = 64 << 10
	segmentDelay = 100 * time.Millisecond
	// maxDelayedSegmentCount bounds one direction of a connection. Beyond it the sender is not read.
	maxDelayedSegmentCount = 4096
	// In mode drop, a connection loses its first segment after a random time up to maxDropInterval.
	maxDropInterval = 500 * time.Millisecond
	dialTimeout     = time.Second
	// The header of a TLS record ends with its length, in two bytes.
)

// rule is a link's current treatment, and the fault that counts its effects.
type rule struct {
	treatment treatment
	fault     *activeFault
}

// relay serves one link.
type relay struct {
	link               Link
	listener           net.Listener
	destinationAddress string
	outbound           route
	rule               atomic.Pointer[rule]

	mutex       sync.Mutex
	connections map[*relayedConn]struct{}
}

type relayedConn struct {
	source net.Conn
	// isInterrupted is set once the destination cannot continue the TLS stream. The connection then
	// stays silent, and is closed when the rule changes.
	isInterrupted atomic.Bool
}

func startRelay(ctx context.Context, link Link, destinationAddress string, outbound route) (*relay, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	r := &relay{link: link, listener: listener, destinationAddress: destinationAddress, outbound: outbound, connections: map[*relayedConn]struct{}{}}
	r.rule.Store(&rule{})
	go func() {
		for {
			source, err := listener.Accept()
			if err != nil {
				return
			}
			go r.serveConnection(ctx, &relayedConn{source: source})
		}
	}()
	return r, nil
}

func (r *relay) setRule(next rule) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if *r.rule.Swap(&next) == next {
		return
	}
	for conn := range r.connections {
		if conn.isInterrupted.Load() || next.treatment >= serveAsImpostor {
			_ = conn.source.Close()
		}
	}
}

// registerConnection returns the rule under which conn starts.
func (r *relay) registerConnection(conn *relayedConn) *rule {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	initial := r.rule.Load()
	conn.isInterrupted.Store(initial.treatment >= cutLink)
	r.connections[conn] = struct{}{}
	return initial
}

func (r *relay) removeConnection(conn *relayedConn) {
	_ = conn.source.Close()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.connections, conn)
}

func (r *relay) serveConnection(ctx context.Context, conn *relayedConn) {
	initial := r.registerConnection(conn)
	defer r.removeConnection(conn)
	switch initial.treatment {
	case serveAsTwin:
		initial.fault.serveAsTwin(r.link, conn.source)
	case serveAsImpostor:
		initial.fault.serveAsImpostor(r.link, conn.source)
	case cutLink:
		r.copySegments(conn, conn.source, nil)
	default:
		destination, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", r.destinationAddress)
		if err != nil {
			return
		}
		defer destination.Close()
		go func() {
			r.copySegments(conn, destination, conn.source)
			_ = conn.source.Close()
		}()
		r.copySegments(conn, conn.source, destination)
	}
}

// copySegments copies one direction until it fails. output may be nil if conn is interrupted.
func (r *relay) copySegments(conn *relayedConn, input, output net.Conn) {
	direction := r.outbound
	if input != conn.source {
		direction = direction.getReverse()
	}
	if socket, isTCP := input.(*net.TCPConn); isTCP && direction.sender != nil {
		_ = socket.SetReadBuffer(limitedBurstBytes) // A larger buffer only hides the limit from the sender for longer.
	}
	writer := &delayedWriter{output: output}
	defer writer.close()
	var dropTime time.Time
	buffer := make([]byte, direction.getSegmentBytes())
	for {
		length, err := input.Read(buffer)
		if err != nil {
			return
		}
		direction.waitForBandwidth(length)
		current, delay := r.rule.Load(), direction.latency
		switch {
		case current.treatment >= cutLink:
			conn.isInterrupted.Store(true)
			current.fault.countEffect("dropped_segment")
			continue
		case conn.isInterrupted.Load():
			return
		case current.treatment == delayBytes:
			delay += segmentDelay
			current.fault.countEffect("delayed_segment")
		case current.treatment != dropBytes:
			dropTime = time.Time{}
		case dropTime.IsZero():
			dropTime = time.Now().Add(rand.N(maxDropInterval))
		case time.Now().After(dropTime):
			// TLS cannot continue after a gap, so a lost segment ends the connection.
			current.fault.countEffect("dropped_segment")
			return
		}
		if writer.writeSegment(buffer[:length], delay) != nil {
			return
		}
	}
}

// delayedWriter keeps segments in order, and writes directly while none is held.
type delayedWriter struct {
	output    net.Conn
	queue     chan delayedSegment // Nil until the first delay.
	heldCount atomic.Int64
}

type delayedSegment struct {
	data    []byte
	dueTime time.Time
}

func (w *delayedWriter) writeSegment(data []byte, delay time.Duration) error {
	if delay == 0 && w.heldCount.Load() == 0 {
		_, err := w.output.Write(data)
		return err
	}
	if w.queue == nil {
		w.queue = make(chan delayedSegment, maxDelayedSegmentCount)
		go func() {
			for segment := range w.queue {
				time.Sleep(time.Until(segment.dueTime))
				_, _ = w.output.Write(segment.data) // The reader of the other direction detects a failure.
				w.heldCount.Add(-1)
			}
		}()
	}
	w.heldCount.Add(1)
	w.queue <- delayedSegment{data: bytes.Clone(data), dueTime: time.Now().Add(delay)}
	return nil
}

func (w *delayedWriter) close() {
	if w.queue != nil {
		close(w.queue)
	}
}
