package transport

import (
	"cmp"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Errors of a connection.
var (
	// ErrQueueFull reports a message that was not queued. The connection stays usable.
	ErrQueueFull = errors.New("send queue is full")
	// ErrClosed reports a connection that this end has closed.
	ErrClosed = errors.New("connection is closed")
)

const (
	defaultMaxQueuedBytes = 16 << 20
	defaultWriteTimeout   = 10 * time.Second
)

// Options are the limits of one end of a connection.
type Options struct {
	// MaxFrameBytes bounds a received message. It is required.
	MaxFrameBytes int
	// MaxQueuedBytes bounds the messages that wait to be sent; 16 MiB if zero. An empty queue
	// accepts one message of any size.
	MaxQueuedBytes int
	// MaxBulkBytes is the same bound for SendBulk. If it is zero, this end accepts no bulk message.
	MaxBulkBytes int
	// WriteTimeout closes the connection when the receiver takes less than 16 KiB in this time; 10 seconds if zero.
	WriteTimeout time.Duration
	// IdleTimeout, if not zero, closes the connection when ReadFrame receives no byte for this long.
	IdleTimeout time.Duration
	// KeepaliveInterval, if not zero, is the period of empty frames for the other end's IdleTimeout.
	KeepaliveInterval time.Duration
	// OnProgress, if set, is called by the reader with the length of each part of a frame's payload but the last,
	// and of every part of a bulk fragment that has a successor. A part has at most 16 KiB. It must not block.
	OnProgress func(byteCount int)
	// RedeemTicket, if set, reports whether a ticket from AddTicket exempts Accept from its limiter.
	RedeemTicket func(ticket []byte) bool
	// AdmitNewSession, if set, is called by Accept before its limiter for a client that has used MarkNewSession. It may block.
	AdmitNewSession func() error
	// OnAdmission, if set, is called by Accept when its limiter admits the handshake.
	OnAdmission func()
	// SendsQueueNotice makes Accept tell a client that its handshake waits. Connect calls OnQueued, if set, for each notice.
	SendsQueueNotice bool
	OnQueued         func()
}

// Conn is an established connection. One goroutine calls ReadFrame; every other method is safe
// for concurrent use.
type Conn struct {
	socket        socket
	tls           *tls.Conn
	exporterValue []byte
	options       Options
	reader        frameReader
	idleDeadline  time.Time
	// readPhase counts the starts and ends of reads, so it is odd while the reader waits for the network.
	readPhase atomic.Uint64

	mutex sync.Mutex
	queue sendQueue
	// takenBytes have left the queue, and are held until the receiver has taken all of them.
	takenBytes int
	isWriting  bool      // One goroutine at a time encrypts and writes.
	dequeued   sync.Cond // Signaled when the queue shrinks, a writer ends or the connection closes.
	keepalive  *time.Timer
	closeErr   error
}

// start ends the handshake.
func (c *Conn) start(options Options) {
	c.options.WriteTimeout = cmp.Or(options.WriteTimeout, defaultWriteTimeout)
	c.reader = newFrameReader(c.tls, options.MaxFrameBytes, options.MaxBulkBytes > 0)
	c.reader.emptyFrames = newEmptyFrameLimiter()
	c.dequeued.L = &c.mutex
	c.socket.reader = c
	c.socket.startBuffering()
	c.SetOptions(options)
}

// SetOptions replaces the size limits, IdleTimeout, KeepaliveInterval and OnProgress, typically after
// authentication. Only the goroutine that calls ReadFrame may call it.
func (c *Conn) SetOptions(options Options) {
	if !c.idleDeadline.IsZero() {
		c.idleDeadline = time.Time{}
		_ = c.socket.SetReadDeadline(c.idleDeadline) // The next read detects a closed socket.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.applyOptions(options)
	c.scheduleKeepalive()
}

// applyOptions stores the options of SetOptions, and sets no timer.
func (c *Conn) applyOptions(options Options) {
	c.reader.maxFrameBytes, c.reader.acceptsBulk = options.MaxFrameBytes, options.MaxBulkBytes > 0
	c.reader.refusesKeepalives = options.IdleTimeout == 0 && options.KeepaliveInterval == 0
	c.reader.onProgress = options.OnProgress
	if options.MaxBulkBytes > 0 && c.socket.raw != nil {
		_ = c.socket.raw.Control(limitUnsentBytes) // Affects only latency.
	}
	c.options.MaxQueuedBytes, c.options.MaxBulkBytes = cmp.Or(options.MaxQueuedBytes, defaultMaxQueuedBytes), options.MaxBulkBytes
	c.options.IdleTimeout, c.options.KeepaliveInterval = options.IdleTimeout, options.KeepaliveInterval
}

// GetOptions returns the current values of the options that SetOptions replaces. Only the goroutine that calls
// ReadFrame may call it.
func (c *Conn) GetOptions() Options {
	options := c.options
	options.MaxFrameBytes, options.OnProgress = c.reader.maxFrameBytes, c.reader.onProgress
	return options
}

// ExportSecret derives a 32-byte secret that only the two ends of this connection know (RFC 8446, section 7.5).
func (c *Conn) ExportSecret(label string) ([]byte, error) {
	state := c.tls.ConnectionState()
	return state.ExportKeyingMaterial(label, nil, exporterValueSize)
}

// GetRawConn returns the socket, for its options, or nil if the connection has no descriptor.
func (c *Conn) GetRawConn() syscall.RawConn { return c.socket.raw }

// GetExporterValue returns the value that bindings and sessions sign. It is unique to this
// connection and its protocol.
func (c *Conn) GetExporterValue() []byte { return c.exporterValue }

// GetRemoteAddress returns the address of the other end.
func (c *Conn) GetRemoteAddress() net.Addr {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.socket.RemoteAddr()
}

// ReadFrame returns the next message, which the caller owns. An error closes the connection.
//
// It calls Flush before it waits for the network. So a server that replies with Queue writes all
// its replies to one batch of requests in one system call.
func (c *Conn) ReadFrame() ([]byte, error) { return c.ReadFrameInto(nil) }

// ReadFrameInto is ReadFrame that allocates nothing for a message that fits the capacity of buffer.
func (c *Conn) ReadFrameInto(buffer []byte) ([]byte, error) {
	frame, err := c.reader.readFrame(buffer)
	if err != nil {
		return nil, c.closeWithError(err)
	}
	return frame, nil
}

// ReadFrameOrControl is ReadFrameInto that also returns the payloads of SendControl, which ReadFrame skips like keepalives.
func (c *Conn) ReadFrameOrControl(buffer []byte) (frame []byte, isControl bool, err error) {
	c.reader.returnsControl = true
	frame, err = c.ReadFrameInto(buffer)
	c.reader.returnsControl = false
	return frame, err == nil && c.reader.getKind() == kindControl, err
}

// SetMaxFrameBytes replaces Options.MaxFrameBytes, typically after authentication. Only the
// goroutine that calls ReadFrame may call it.
func (c *Conn) SetMaxFrameBytes(maxFrameBytes int) { c.reader.maxFrameBytes = maxFrameBytes }

// readCiphertext flushes first, since crypto/tls calls it only when it has no complete record.
func (c *Conn) readCiphertext(buffer []byte) (int, error) {
	c.Flush()
	if timeout := c.options.IdleTimeout; timeout > 0 && time.Until(c.idleDeadline) < timeout {
		// The margin lets most reads keep the timer as it is.
		c.idleDeadline = time.Now().Add(timeout + timeout/32)
		if err := c.socket.SetReadDeadline(c.idleDeadline); err != nil {
			return 0, err
		}
	}
	c.readPhase.Add(1)
	defer c.readPhase.Add(1)
	return c.socket.waitAndRead(buffer)
}

// GetWaitID identifies the reader's current wait for the network, and is zero without one. Two equal results that are
// not zero show that nothing has arrived in between.
func (c *Conn) GetWaitID() uint64 {
	phase := c.readPhase.Load()
	return phase * (phase % 2)
}

func (c *Conn) sendKeepalive() {
	c.mutex.Lock()
	// A queued message is as good as a keepalive.
	if c.closeErr == nil && c.options.KeepaliveInterval > 0 && c.queue.frames == nil {
		c.queue.appendFrame(kindMessage, Encoded(nil), 0)
	}
	c.scheduleKeepalive()
	c.flushAndUnlock()
}

// scheduleKeepalive requires c.mutex.
func (c *Conn) scheduleKeepalive() {
	switch interval := c.options.KeepaliveInterval; {
	case c.closeErr != nil || interval == 0:
	case c.keepalive == nil:
		c.keepalive = time.AfterFunc(interval, c.sendKeepalive)
	default:
		c.keepalive.Reset(interval)
	}
}

// Close discards what is queued and closes the connection. It never blocks, and may be repeated.
func (c *Conn) Close() { _ = c.closeWithError(ErrClosed) }

// closeWithError returns the first cause of the connection's end.
func (c *Conn) closeWithError(cause error) error {
	c.mutex.Lock()
	if c.closeErr != nil {
		defer c.mutex.Unlock()
		return c.closeErr
	}
	c.closeErr = cause
	c.queue = sendQueue{}
	c.dequeued.Broadcast()
	if c.keepalive != nil {
		c.keepalive.Stop()
	}
	c.mutex.Unlock()
	// Frames delimit themselves, so truncation is detected without a TLS close_notify alert.
	_ = c.socket.Close()
	return cause
}
