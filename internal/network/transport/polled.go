package transport

import (
	"errors"
	"io"
	"net"
	"syscall"
)

// ErrWouldBlock reports an operation that cannot continue until its socket is ready. It is a temporary net.Error, after
// which crypto/tls can resume a read.
var ErrWouldBlock error = wouldBlockError{}

var errDetached = errors.New("the connection is detached")

type wouldBlockError struct{}

func (wouldBlockError) Error() string   { return "the socket is not ready" }
func (wouldBlockError) Timeout() bool   { return false }
func (wouldBlockError) Temporary() bool { return true }

// PolledSocket carries the ciphertext of a PolledConn. Read and Write return ErrWouldBlock instead of blocking, and
// Write may accept only a part of its data.
type PolledSocket interface {
	io.ReadWriter
	// GetRawConn returns the socket, for its options, or nil if it has no descriptor.
	GetRawConn() syscall.RawConn
}

// PolledConn is a connection without a goroutine or timer: its owner calls it when the socket is ready, applies the
// timeouts of its options, and closes the socket. It is not safe for concurrent use.
type PolledConn struct {
	conn   *Conn
	socket PolledSocket
	queue  StreamQueue
}

// Detach converts c to a PolledConn, after waiting until the kernel has accepted what is queued. The caller must be the
// goroutine that calls ReadFrame. convert takes over the TCP connection. Afterwards c sends nothing, and Close has no
// effect. An error closes c.
func (c *Conn) Detach(convert func(tcp net.Conn) (PolledSocket, error)) (*PolledConn, error) {
	if err := c.stopWriting(); err != nil {
		return nil, err
	}
	converted, err := convert(c.socket.Conn)
	if err != nil {
		_ = c.socket.Close()
		return nil, err
	}
	polled := &PolledConn{conn: c, socket: converted}
	c.socket.reader, c.socket.raw, c.socket.readBuffer = polled, converted.GetRawConn(), nil
	c.socket.readRaw, c.socket.writeRaw, c.socket.readOnce, c.socket.writeOnce = nil, nil, nil, nil
	return polled, nil
}

// stopWriting waits for the end of the last writer, and prevents further ones.
func (c *Conn) stopWriting() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.startWriter(); c.isWriting && c.closeErr == nil; {
		c.dequeued.Wait()
	}
	if c.closeErr != nil {
		return c.closeErr
	}
	c.closeErr = errDetached
	if c.keepalive != nil {
		c.keepalive.Stop()
		c.keepalive = nil
	}
	return nil
}

func (p *PolledConn) readCiphertext(buffer []byte) (int, error) { return p.socket.Read(buffer) }

// SetOptions is Conn.SetOptions.
func (p *PolledConn) SetOptions(options Options) {
	p.conn.mutex.Lock() // A last call of the keepalive timer can still run.
	defer p.conn.mutex.Unlock()
	p.conn.applyOptions(options)
}

// GetOptions is Conn.GetOptions.
func (p *PolledConn) GetOptions() Options { return p.conn.GetOptions() }

// GetRawConn is Conn.GetRawConn.
func (p *PolledConn) GetRawConn() syscall.RawConn { return p.conn.socket.raw }

// GetExporterValue is Conn.GetExporterValue.
func (p *PolledConn) GetExporterValue() []byte { return p.conn.exporterValue }

// GetRemoteAddress is Conn.GetRemoteAddress.
func (p *PolledConn) GetRemoteAddress() net.Addr { return p.conn.socket.RemoteAddr() }

// EnableControlFrames makes ReadFrame return control frames, which it otherwise skips like keepalives.
func (p *PolledConn) EnableControlFrames() { p.conn.reader.returnsControl = true }

// ReadFrame returns the next message, in buffer if it fits. After ErrWouldBlock, the next call continues the frame in
// the earlier buffer, unless ReleaseBuffer was called. Any other error is final.
func (p *PolledConn) ReadFrame(buffer []byte) (frame []byte, isControl bool, err error) {
	frame, err = p.conn.reader.readFrame(buffer)
	return frame, err == nil && p.conn.reader.getKind() == kindControl, err
}

// ReleaseBuffer copies an incomplete message out of the buffer of ReadFrame, so that other connections can use that.
func (p *PolledConn) ReleaseBuffer(buffer []byte) { p.conn.reader.releaseBuffer(buffer) }

// Queue is Conn.Queue.
func (p *PolledConn) Queue(messages ...Message) error {
	return p.queue.QueueMessages(p.conn.options.MaxQueuedBytes, messages...)
}

// QueueControl queues a control frame with a payload of 1 to 64 bytes.
func (p *PolledConn) QueueControl(payload []byte) error {
	return p.queue.queue.appendFrames(
		kindControl, []Message{Encoded(payload)}, []int{len(payload)}, p.conn.options.MaxQueuedBytes)
}

// QueueBulk queues a message of Conn.SendBulk.
func (p *PolledConn) QueueBulk(encoded []byte) error {
	return p.queue.queue.appendBulk(encoded, p.conn.options.MaxBulkBytes)
}

// GetQueuedBytes returns the size of the messages that the socket has not accepted, without waiting bulk fragments.
func (p *PolledConn) GetQueuedBytes() int {
	if unsent := p.conn.socket.unsent; unsent != nil {
		return p.queue.GetQueuedBytes() + len(unsent.data) - p.conn.socket.unsentOffset
	}
	return p.queue.GetQueuedBytes()
}

// GetQueuedBulkBytes returns the size of the waiting bulk fragments.
func (p *PolledConn) GetQueuedBulkBytes() int { return p.queue.queue.bulkBytes }

// GetIncompleteBytes returns the memory of incomplete messages, which includes a buffer that is not released.
func (p *PolledConn) GetIncompleteBytes() int {
	reader := &p.conn.reader
	return cap(reader.message) + cap(reader.bulk) + reader.bulkPartBytes
}

// WriteChunk encrypts at most 256 KiB of the queue, unless earlier ciphertext waits, and writes once. It returns the
// number of bytes that the socket has accepted, and ErrWouldBlock if that were not all. Any other error is final.
func (p *PolledConn) WriteChunk() (byteCount int, err error) {
	records := &p.conn.socket
	if records.unsent == nil {
		if err := p.encryptChunk(); err != nil || !records.loadUnsent() {
			return 0, err
		}
	}
	byteCount, err = p.socket.Write(records.unsent.data[records.unsentOffset:])
	records.unsentOffset += byteCount
	if records.unsentOffset == len(records.unsent.data) {
		records.releaseUnsent()
	} else if err == nil {
		err = ErrWouldBlock
	}
	return byteCount, err
}

func (p *PolledConn) encryptChunk() error {
	plaintext := p.queue.peekBytes()
	if plaintext == nil {
		return nil
	}
	byteCount, err := p.conn.tls.Write(plaintext[:min(len(plaintext), writeChunkBytes)])
	p.queue.discardBytes(byteCount)
	return err
}

// DiscardBuffers drops the queue and any incomplete message of a connection that has ended.
func (p *PolledConn) DiscardBuffers() {
	reader := &p.conn.reader
	p.queue, p.conn.socket.unsent = StreamQueue{}, nil
	reader.message, reader.bulk, reader.bulkParts, reader.bulkPartBytes = nil, nil, nil, 0
}
