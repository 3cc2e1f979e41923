package eventloop

import (
	"cmp"
	"container/heap"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/rivenmoor/heptad/internal/network/transport"
)

const (
	// readBudgetBytes is what one connection may deliver in a turn, apart from one more read and one message.
	readBudgetBytes = 64 << 10
	// frameCostBytes is charged for each frame beside its bytes, so that a turn has at most 256 of one connection.
	frameCostBytes = 256
)

// Receiver gets the events of one connection, on the loop's goroutine. No method of Conn calls it.
type Receiver interface {
	// HandleMessage takes the next message, which is not empty, and is valid only during the call.
	HandleMessage(message []byte)
	// HandleClose is the last call. It comes once, also after Conn.Close, and precedes an EndTurn unless the loop stops.
	HandleClose(cause error)
}

// OpenFunc is called on the loop with an adopted connection, before its first message. It may already send.
type OpenFunc func(conn *Conn) Receiver

// Conn is a plain connection or a striped link of a Loop. Its methods never block, and may be called only on the
// loop's goroutine. They are harmless after the connection has closed.
type Conn struct {
	loop     *Loop
	base     *socket
	link     *link // Nil for a plain connection.
	receiver Receiver
	closeErr error

	isPaused, isInReadList, isInWriteList bool
	readBudget                            int
	lastMessageTime                       time.Time

	// deadline and timerIndex belong to the loop's timerHeap.
	deadline   time.Time
	timerIndex int

	// onDrained, if not nil, is due when at most drainedBytes are queued.
	onDrained    func()
	drainedBytes int
}

// Adopt moves conn to the loop, with its options and its unread input. The caller must be the goroutine that has read
// conn. It waits until the kernel has accepted what conn has queued. If it returns nil, the loop will call open, and
// Close of conn or of its net.Conn must not be used to end the connection. Otherwise it has closed conn.
func (l *Loop) Adopt(conn *transport.Conn, open OpenFunc) error {
	return l.postSocket(conn, func(base *socket) {
		adopted := l.addConn(base)
		adopted.receiver = open(adopted)
	})
}

// postSocket detaches conn, and calls function with the result on the loop.
func (l *Loop) postSocket(conn *transport.Conn, function func(*socket)) error {
	detached, err := l.detachSocket(conn)
	if err != nil {
		return err
	}
	if !l.Post(func() { function(detached) }) {
		detached.close()
		return ErrStopped
	}
	return nil
}

func (l *Loop) addConn(base *socket) *Conn {
	conn := &Conn{loop: l, base: base, deadline: l.now, lastMessageTime: l.now}
	heap.Push(&l.timers, conn)
	base.start(conn)
	return conn
}

// Send copies message into the send queue, which is written at the end of the turn. It returns transport.ErrQueueFull,
// after which the connection stays usable, or the cause of the connection's end.
func (c *Conn) Send(message []byte) error {
	c.loop.encoded = message
	err := c.SendMessage(&c.loop.encoded)
	c.loop.encoded = nil
	return err
}

// SendMessage is Send for a message that it encodes directly into the queue.
func (c *Conn) SendMessage(message transport.Message) error {
	if c.closeErr != nil {
		return c.closeErr
	}
	c.scheduleWrite()
	if c.link != nil && c.link.core.IsSendingStream() {
		return c.link.core.Queue(message)
	}
	return c.base.Queue(message)
}

// SendBulk is Send for a large message, which later messages overtake. It retains message instead of copying it. Both
// ends need Options.MaxBulkBytes.
func (c *Conn) SendBulk(message []byte) error {
	if c.closeErr != nil {
		return c.closeErr
	}
	c.scheduleWrite()
	if c.link != nil {
		if err := c.link.core.SendBulkBarrier(); err != nil {
			return err
		}
	}
	return c.base.QueueBulk(message)
}

// GetQueuedBytes returns the size of the messages of Send that the kernel has not accepted.
func (c *Conn) GetQueuedBytes() int {
	if c.link != nil {
		return c.base.GetQueuedBytes() + c.link.core.GetQueuedBytes()
	}
	return c.base.GetQueuedBytes()
}

// GetQueuedBulkBytes returns the size of what waits of the messages of SendBulk.
func (c *Conn) GetQueuedBulkBytes() int { return c.base.GetQueuedBulkBytes() }

// GetIncompleteBytes returns the memory that a plain connection holds for incomplete messages.
func (c *Conn) GetIncompleteBytes() int { return c.base.GetIncompleteBytes() }

// CallWhenDrained makes the loop call function once, in a later turn, after the two queues together have had at most
// maxBytes. It replaces an earlier request, and is dropped if the connection closes.
func (c *Conn) CallWhenDrained(maxBytes int, function func()) {
	c.onDrained, c.drainedBytes = function, maxBytes
	c.scheduleWrite()
}

// PauseReads stops the delivery of messages at once, and suspends the idle timeout. The end of the connection may then
// stay unnoticed until ResumeReads.
func (c *Conn) PauseReads() { c.isPaused = true }

// ResumeReads undoes PauseReads.
func (c *Conn) ResumeReads() {
	if c.isPaused {
		c.isPaused, c.base.lastReadTime = false, c.loop.now
		c.scheduleRead()
		c.scheduleTimer(c.loop.now)
	}
}

// SetOptions replaces the options that transport.Conn.SetOptions replaces. It is for plain connections only.
func (c *Conn) SetOptions(options transport.Options) {
	c.base.SetOptions(options)
	c.scheduleTimer(c.loop.now)
}

// GetExporterValue returns the value of transport.Conn.GetExporterValue.
func (c *Conn) GetExporterValue() []byte { return c.base.GetExporterValue() }

// GetRemoteAddress returns the address of the other end.
func (c *Conn) GetRemoteAddress() net.Addr { return c.base.GetRemoteAddress() }

// Close discards what is queued and closes the connection. The receiver gets the first cause, or transport.ErrClosed
// for nil. To send a last message, call Close from CallWhenDrained.
func (c *Conn) Close(cause error) {
	if c.closeErr != nil {
		return
	}
	c.closeErr, c.onDrained = cmp.Or(cause, transport.ErrClosed), nil
	heap.Remove(&c.loop.timers, c.timerIndex)
	c.base.close()
	if c.link != nil {
		c.link.close()
	}
	c.loop.callbacks.add(func() { c.receiver.HandleClose(c.closeErr) })
}

func (c *Conn) scheduleRead() {
	if !c.isInReadList {
		c.isInReadList = true
		c.loop.readList.add(c)
	}
}

func (c *Conn) scheduleWrite() {
	if !c.isInWriteList {
		c.isInWriteList = true
		c.loop.writeList.add(c)
	}
}

func (c *Conn) canRead() bool { return c.readBudget > 0 && c.closeErr == nil }

// runWithBudget calls readFrames, and schedules another turn if that has used up budgetBytes.
func (c *Conn) runWithBudget(budgetBytes int, readFrames func()) {
	c.readBudget = budgetBytes
	readFrames()
	if c.readBudget <= 0 {
		c.scheduleRead()
	}
}

// readMessages delivers the messages of one turn.
func (c *Conn) readMessages() {
	c.isInReadList = false
	if c.link != nil {
		c.link.readMessages()
		return
	}
	c.runWithBudget(readBudgetBytes, func() {
		for !c.isPaused {
			message, _ := c.base.readFrame(c.loop.readBuffer)
			if message == nil {
				break
			}
			c.deliverMessage(message)
		}
	})
	c.base.ReleaseBuffer(c.loop.readBuffer)
}

// isReadingBase reports whether input of the base connection would be consumed.
func (c *Conn) isReadingBase() bool {
	if c.link != nil && c.link.core.IsReceivingStream() {
		return !c.link.core.HasBulkMessage()
	}
	return !c.isPaused
}

func (c *Conn) deliverMessage(message []byte) {
	// A sender that waits for each reply waits for at least a round trip, however many others share its link.
	c.loop.pacer.addMessage(c.loop.now, max(c.loop.now.Sub(c.lastMessageTime), c.GetRoundTrip()))
	c.lastMessageTime = c.loop.now
	c.receiver.HandleMessage(message)
}

// writeOutput makes the writes of one turn.
func (c *Conn) writeOutput() {
	c.isInWriteList = false
	if c.link != nil {
		c.link.writeSegments()
	}
	c.base.writeOutput()
	if function := c.onDrained; function != nil && c.GetQueuedBytes()+c.GetQueuedBulkBytes() <= c.drainedBytes {
		c.onDrained = nil
		c.loop.callbacks.add(func() {
			if c.closeErr == nil {
				function()
			}
		})
	}
}

// handleTimer applies the timeouts, sends a keepalive if that is due, and schedules the next call. It follows the reads
// of its turn, so a pause of this process does not make a connection look idle.
func (c *Conn) handleTimer() {
	options := c.base.GetOptions()
	hasIdleTimeout := options.IdleTimeout > 0 && c.isReadingBase()
	if hasIdleTimeout && c.scheduleTimeout(c.base.lastReadTime, options.IdleTimeout) {
		c.Close(fmt.Errorf("no byte has arrived for %s: %w", options.IdleTimeout, os.ErrDeadlineExceeded))
	}
	if options.KeepaliveInterval > 0 && c.scheduleTimeout(c.base.lastWriteTime, options.KeepaliveInterval) {
		if !c.base.hasOutput() {
			_ = c.base.Queue(transport.Encoded(nil)) // An empty queue accepts it.
			c.scheduleWrite()
		}
		c.scheduleTimeout(c.loop.now, options.KeepaliveInterval)
	}
	c.base.checkWriteTimeout()
	if c.link != nil {
		c.link.handleTimer()
	}
}
