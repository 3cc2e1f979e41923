package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"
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
	// OnAdmission, if set, is called by Accept when its limiter admits the handshake.
	OnAdmission func()
	// SendsQueueNotice makes Accept tell a client that its handshake waits. Connect then calls OnQueued, if set.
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
	readGroup     *sync.Mutex

	mutex sync.Mutex
	queue sendQueue
	// takenBytes have left the queue, and are held until the receiver has taken all of them.
	takenBytes int
	isWriting  bool      // One goroutine at a time encrypts and writes.
	dequeued   sync.Cond // Signaled when the queue shrinks or the connection closes.
	keepalive  *time.Timer
	closeErr   error
}

// start ends the handshake.
func (c *Conn) start(options Options) {
	if options.MaxQueuedBytes == 0 {
		options.MaxQueuedBytes = defaultMaxQueuedBytes
	}
	if options.WriteTimeout == 0 {
		options.WriteTimeout = defaultWriteTimeout
	}
	c.options = options
	c.reader = newFrameReader(c.tls, options.MaxFrameBytes, options.MaxBulkBytes > 0)
	c.reader.refusesKeepalives = options.IdleTimeout == 0 && options.KeepaliveInterval == 0
	c.reader.onProgress, c.reader.emptyFrames = options.OnProgress, rate.NewLimiter(maxEmptyFramesPerSecond, maxEmptyFramesPerSecond)
	c.dequeued.L = &c.mutex
	c.socket.reader = c
	c.socket.startBuffering(options.MaxBulkBytes > 0)
	if options.KeepaliveInterval > 0 {
		c.mutex.Lock()
		c.keepalive = time.AfterFunc(options.KeepaliveInterval, c.sendKeepalive)
		c.mutex.Unlock()
	}
}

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
	return c.socket.waitAndRead(buffer)
}

func (c *Conn) sendKeepalive() {
	_ = c.Send(Encoded(nil)) // A full queue keeps the other end busy, and a closed connection needs nothing.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closeErr == nil {
		c.keepalive.Reset(c.options.KeepaliveInterval)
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
