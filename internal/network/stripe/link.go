// Package stripe provides a message link between two servers on which a lost packet rarely delays a message.
//
// A Link starts as one authenticated transport.Conn, the base connection, and stays that if the round trip is short.
// Otherwise the dialer joins further TLS connections, the stripes. Each end then cuts its messages into segments of
// one packet, sends them over the stripes in turn, and adds Reed-Solomon parity. A lost packet stalls only its stripe,
// and the receiver computes that stripe's segments from the others. TCP still delivers every segment, so the link has
// no acknowledgments or retransmissions of its own, and closes if any of its connections fails.
//
// The base connection keeps the keepalives, the control frames and the bulk messages.
//
// A Core holds the logic of one end. A Link drives it with a goroutine per connection, and package eventloop without.
package stripe

import (
	"context"
	"fmt"
	"math"
	"net"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/network/transport"
)

// maxInlineStepCount bounds the segments or groups that a caller of Flush sends itself.
const maxInlineStepCount = 2

// Link replaces a transport.Conn. One goroutine must keep calling ReadFrame, which also handles control frames.
// Every other method is safe for concurrent use.
type Link struct {
	*Joiner
	base *transport.Conn
	// closeWithError ends Joiner.ctx, with the cause.
	closeWithError context.CancelCauseFunc

	// stream belongs to the caller of ReadFrame. It is nil until the other end sends over the stripes.
	stream     *transport.StreamReader
	onProgress func(byteCount int) // May be nil.

	mutex                    sync.Mutex
	core                     *Core
	closeErr                 error
	coreTimer, transmitTimer *time.Timer
	// isTransmitting is true while a goroutine runs transmitAndUnlock. It owns unflushed, the stripes with a segment.
	isTransmitting bool
	unflushed      []*transport.Conn
	// bulkProgressBytes waits for the caller of ReadFrame to pass it to onProgress.
	bulkProgressBytes int
	// dequeued wakes WaitForSpace, readable the caller of ReadFrame, and writable the readers of the connections.
	dequeued, readable, writable sync.Cond
}

// linkConn is the Conn of a Link.
type linkConn struct {
	*transport.Conn
	link *Link
}

// SendSegment leaves the encryption and the system call until the link's mutex is released.
func (c linkConn) SendSegment(segment transport.Message) {
	if err := c.Queue(segment); err != nil {
		c.link.closeWithError(fmt.Errorf("write a stripe: %w", err))
	}
	c.link.unflushed = append(c.link.unflushed, c.Conn)
}

func (c linkConn) CanSend() bool { return c.GetBufferedBytes() == 0 }

// UpgradeDialed returns the link of a connection that this end has dialed and authenticated. The link takes over conn
// and its options. It calls dial for each stripe.
func UpgradeDialed(conn *transport.Conn, dial DialFunc) *Link {
	options := conn.GetOptions()
	link := &Link{base: conn, onProgress: options.OnProgress}
	link.dequeued.L, link.readable.L, link.writable.L = &link.mutex, &link.mutex, &link.mutex
	ctx, closeWithError := context.WithCancelCause(context.Background())
	joiner, err := NewJoiner(ctx, conn, dial, link.serveStripe)
	if err != nil {
		closeWithError(err)
	}
	link.mutex.Lock()
	defer link.mutex.Unlock()
	link.Joiner, link.closeWithError = joiner, closeWithError
	link.core = NewCore(Config{Base: linkConn{conn, link}, Options: options, Joiner: joiner}, time.Now())
	link.coreTimer, link.transmitTimer = time.AfterFunc(0, link.handleTimer), time.AfterFunc(time.Hour, link.Flush)
	context.AfterFunc(ctx, link.releaseResources)
	return link
}

// UpgradeAccepted returns the link of a connection whose dialer has authenticated. The link takes over conn and its
// options.
func (r *Registry) UpgradeAccepted(conn *transport.Conn) *Link {
	link := UpgradeDialed(conn, nil)
	r.Register(link.Joiner)
	return link
}

func (l *Link) handleTimer() {
	l.mutex.Lock()
	if l.closeErr == nil {
		if err := l.core.HandleTimer(time.Now()); err != nil {
			l.closeWithError(err)
		}
	}
	l.scheduleTimer()
	l.transmitAndUnlock()
}

// scheduleTimer requires l.mutex.
func (l *Link) scheduleTimer() {
	if deadline := l.core.GetTimerDeadline(); !deadline.IsZero() && l.closeErr == nil {
		l.coreTimer.Reset(time.Until(deadline))
	}
}

// Queue encodes messages into the send queue, all or none and adjacent. They are sent by the next Flush, and arrive
// in order. It returns transport.ErrQueueFull, or the cause of the link's end.
func (l *Link) Queue(messages ...transport.Message) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.closeErr != nil:
		return l.closeErr
	case l.core.IsSendingStream():
		return l.core.Queue(messages...)
	default:
		return l.base.Queue(messages...)
	}
}

// Flush starts sending what is queued, and never blocks.
func (l *Link) Flush() {
	l.mutex.Lock()
	if l.core.IsSendingStream() {
		l.transmitAndUnlock()
		return
	}
	l.mutex.Unlock()
	l.base.Flush()
}

// transmitAndUnlock starts the transmission of the stream unless that is running. It requires l.mutex.
func (l *Link) transmitAndUnlock() {
	defer l.mutex.Unlock()
	if l.isTransmitting {
		return
	}
	l.isTransmitting = true
	if l.transmitSteps(maxInlineStepCount) {
		return
	}
	go func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.transmitSteps(math.MaxInt)
	}()
}

// transmitSteps sends what is due, sets the timer for the rest and clears isTransmitting. If that needs more than
// maxStepCount steps, it returns false instead. It requires l.mutex, which it releases during writes.
func (l *Link) transmitSteps(maxStepCount int) (isDone bool) {
	// l.ctx ends before closeErr is set. In between, closed stripes would drain the queue, which would count as sent.
	for stepCount := 0; l.ctx.Err() == nil; stepCount++ {
		dueTime, hasWork := l.core.GetTransmitTime()
		if !hasWork {
			break
		}
		now := time.Now()
		if dueTime.After(now) {
			l.transmitTimer.Reset(dueTime.Sub(now))
			break
		}
		if stepCount == maxStepCount {
			return false
		}
		l.core.Transmit(now)
		l.dequeued.Broadcast()
		l.callUnlocked(func() {
			for _, conn := range l.unflushed {
				conn.Flush()
			}
			l.unflushed = l.unflushed[:0]
		})
	}
	l.isTransmitting = false
	return true
}

func (l *Link) callUnlocked(call func()) {
	l.mutex.Unlock()
	defer l.mutex.Lock()
	call()
}

// Send is Queue and Flush.
func (l *Link) Send(messages ...transport.Message) error {
	err := l.Queue(messages...)
	l.Flush()
	return err
}

// SendBulk sends a large message without parity. Later messages of Queue overtake it, and it overtakes no message.
// It retains encoded and never blocks.
func (l *Link) SendBulk(encoded []byte) error {
	defer l.Flush()
	l.mutex.Lock()
	err := l.core.SendBulkBarrier()
	l.mutex.Unlock()
	if err != nil {
		return err
	}
	return l.base.SendBulk(encoded)
}

// WaitForBulkSpace blocks while more than maxBytes of the messages of SendBulk are queued.
func (l *Link) WaitForBulkSpace(maxBytes int) { l.base.WaitForBulkSpace(maxBytes) }

// GetQueuedBytes returns the size of the messages of Queue that wait to be sent.
func (l *Link) GetQueuedBytes() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.base.GetQueuedBytes() + l.core.GetQueuedBytes()
}

// WaitForSpace blocks while more than maxBytes are queued.
func (l *Link) WaitForSpace(maxBytes int) {
	l.base.WaitForSpace(maxBytes)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.core.GetQueuedBytes() > maxBytes {
		if !l.isTransmitting {
			l.transmitTimer.Reset(0)
		}
		l.dequeued.Wait()
	}
}

// SetMaxFrameBytes replaces Options.MaxFrameBytes. It must precede the first ReadFrame.
func (l *Link) SetMaxFrameBytes(maxFrameBytes int) { l.base.SetMaxFrameBytes(maxFrameBytes) }

// GetExporterValue returns the base connection's exporter value.
func (l *Link) GetExporterValue() []byte { return l.base.GetExporterValue() }

// GetRemoteAddress returns the address of the base connection's other end.
func (l *Link) GetRemoteAddress() net.Addr { return l.base.GetRemoteAddress() }

// GetRoundTrip returns the result of Core.GetRoundTrip.
func (l *Link) GetRoundTrip() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.core.GetRoundTrip()
}

// GetStatistics returns the totals since the upgrade.
func (l *Link) GetStatistics() Statistics {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.core.GetStatistics()
}

// Close discards what is queued and closes every connection. It never blocks, and may be repeated.
func (l *Link) Close() {
	l.closeWithError(transport.ErrClosed)
	l.releaseResources()
}

// releaseResources requires that l.ctx has ended, and may be repeated.
func (l *Link) releaseResources() {
	defer l.base.Close()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.closeErr = context.Cause(l.ctx)
	l.core.DiscardBuffers()
	l.coreTimer.Stop()
	l.transmitTimer.Stop()
	l.dequeued.Broadcast()
	l.readable.Broadcast()
	l.writable.Broadcast()
}
