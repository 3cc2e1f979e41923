package transport

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxDirectWriteBytes is the most that a caller of Flush encrypts and writes itself. Above it,
	// the copy costs more than starting a goroutine.
	maxDirectWriteBytes = 64 << 10
	// writeChunkBytes is how much plaintext goes into one system call.
	writeChunkBytes = 256 << 10
	// bulkFragmentBytes is the most bulk data that precedes a message queued later.
	bulkFragmentBytes = 64 << 10
	// maxPooledBytes keeps the buffers of rare large messages out of the pool.
	maxPooledBytes = 2 << 20
)

// Message is what a frame holds: a generated message of package wire, or Encoded.
type Message = wire.Encodable

// Encoded is a Message that is already encoded, for sending one message on many connections.
type Encoded []byte

// SizeVT returns the length of the message.
func (e Encoded) SizeVT() int { return len(e) }

// MarshalToSizedBufferVT copies the message to buffer.
func (e Encoded) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, e), nil }

// pooledBuffer is held only while data waits, so an idle connection has no send buffer.
type pooledBuffer struct{ data []byte }

var bufferPool = sync.Pool{New: func() any { return &pooledBuffer{} }}

func acquireBuffer() *pooledBuffer { return bufferPool.Get().(*pooledBuffer) }

func (b *pooledBuffer) release() {
	if cap(b.data) <= maxPooledBytes {
		b.data = b.data[:0]
		bufferPool.Put(b)
	}
}

type sendQueue struct {
	frames    *pooledBuffer // Nil if no message waits.
	bulk      [][]byte      // What remains of each bulk message.
	bulkBytes int
}

func (q *sendQueue) getFrameBytes() int {
	if q.frames == nil {
		return 0
	}
	return len(q.frames.data)
}

func (q *sendQueue) isEmpty() bool { return q.frames == nil && len(q.bulk) == 0 }

// appendHeader starts a frame, and reserves size bytes for its payload.
func (q *sendQueue) appendHeader(kind uint32, size int) {
	if q.frames == nil {
		q.frames = acquireBuffer()
	}
	q.frames.data = binary.BigEndian.AppendUint32(slices.Grow(q.frames.data, headerSize+size), kind|uint32(size))
}

func (q *sendQueue) appendFrame(kind uint32, message Message, size int) {
	q.appendHeader(kind, size)
	q.frames.data = wire.AppendEncoded(q.frames.data, message, size)
}

// appendBulk returns ErrQueueFull if encoded would extend a non-empty queue of bulk messages beyond maxBulkBytes.
func (q *sendQueue) appendBulk(encoded []byte, maxBulkBytes int) error {
	if q.bulkBytes > 0 && q.bulkBytes+len(encoded) > maxBulkBytes {
		return ErrQueueFull
	}
	q.bulk = append(q.bulk, encoded)
	q.bulkBytes += len(encoded)
	return nil
}

func appendSizes(sizes []int, messages []Message) []int {
	for _, message := range messages {
		sizes = append(sizes, message.SizeVT())
	}
	return sizes
}

// appendFrames returns ErrQueueFull if messages would extend a non-empty queue beyond maxQueuedBytes.
func (q *sendQueue) appendFrames(kind uint32, messages []Message, sizes []int, maxQueuedBytes int) error {
	totalSize := 0
	for _, size := range sizes {
		totalSize += headerSize + size
	}
	if queuedBytes := q.getFrameBytes(); queuedBytes > 0 && queuedBytes+totalSize > maxQueuedBytes {
		return ErrQueueFull
	}
	for index, message := range messages {
		q.appendFrame(kind, message, sizes[index])
	}
	return nil
}

// takeFrames removes all waiting messages and one fragment of bulk data. It returns nil if the
// queue is empty.
func (q *sendQueue) takeFrames() *pooledBuffer {
	if len(q.bulk) > 0 {
		fragment, kind := q.bulk[0], uint32(kindLastBulkFragment)
		if len(fragment) > bulkFragmentBytes {
			fragment, kind, q.bulk[0] = fragment[:bulkFragmentBytes], kindBulkFragment, fragment[bulkFragmentBytes:]
		} else {
			q.bulk = slices.Delete(q.bulk, 0, 1)
		}
		q.bulkBytes -= len(fragment)
		q.appendFrame(kind, Encoded(fragment), len(fragment))
	}
	frames := q.frames
	q.frames = nil
	return frames
}

// Queue encodes messages into the send queue, all or none and adjacent. They are sent at the next
// Flush. It returns ErrQueueFull, or the cause of the connection's end.
func (c *Conn) Queue(messages ...Message) error { return c.queueFrames(kindMessage, messages...) }

func (c *Conn) queueFrames(kind uint32, messages ...Message) error {
	var sizeBuffer [4]int
	sizes := appendSizes(sizeBuffer[:0], messages)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closeErr != nil {
		return c.closeErr
	}
	return c.queue.appendFrames(kind, messages, sizes, c.options.MaxQueuedBytes)
}

// SendControl is Send for a payload of 1 to 64 bytes that only ReadFrameOrControl returns.
func (c *Conn) SendControl(payload []byte) error {
	defer c.Flush()
	return c.queueFrames(kindControl, Encoded(payload))
}

// Send is Queue and Flush. It never blocks.
func (c *Conn) Send(messages ...Message) error {
	err := c.Queue(messages...)
	c.Flush()
	return err
}

// SendBulk sends a large message in fragments, which other messages overtake. It retains encoded
// and never blocks.
func (c *Conn) SendBulk(encoded []byte) error {
	defer c.Flush()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closeErr != nil {
		return c.closeErr
	}
	return c.queue.appendBulk(encoded, c.options.MaxBulkBytes)
}

// WaitForSpace blocks while more than maxBytes are queued. A server calls it between requests, so
// that a client that does not read its replies is not read either.
func (c *Conn) WaitForSpace(maxBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.queue.getFrameBytes() > maxBytes {
		c.startWriter()
		c.dequeued.Wait()
	}
}

// WaitForBulkSpace blocks while more than maxBytes of bulk messages are queued.
func (c *Conn) WaitForBulkSpace(maxBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.queue.bulkBytes > maxBytes {
		c.dequeued.Wait()
	}
}

// Flush starts sending what is queued, and never blocks. The caller writes directly if nobody else
// is writing; whatever the kernel does not take at once is left to a temporary goroutine.
func (c *Conn) Flush() {
	c.mutex.Lock()
	c.flushAndUnlock()
}

// GetQueuedBytes returns the size of the messages that wait to be sent.
func (c *Conn) GetQueuedBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.queue.getFrameBytes()
}

// GetUnsentBytes returns the size of the messages of both kinds that the kernel has yet to take.
func (c *Conn) GetUnsentBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.queue.getFrameBytes() + c.queue.bulkBytes + c.takenBytes
}

// GetBufferedBytes returns the size of the messages that are not sent completely, and of a large one that is
// being received or that ReadFrame returned last.
func (c *Conn) GetBufferedBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.queue.getFrameBytes() + c.takenBytes + int(c.reader.payloadBytes.Load())
}

func (c *Conn) flushAndUnlock() {
	if c.isWriting || c.queue.frames == nil || len(c.queue.bulk) > 0 || c.queue.getFrameBytes() > maxDirectWriteBytes {
		c.startWriter()
		c.mutex.Unlock()
		return
	}
	c.isWriting = true
	frames := c.queue.takeFrames()
	c.dequeued.Broadcast()
	c.mutex.Unlock()

	_, err := c.tls.Write(frames.data)
	frames.release()
	if err != nil {
		_ = c.closeWithError(err)
		return
	}
	if !c.socket.tryWriteBuffered() {
		go c.writeUntilEmpty()
		return
	}
	c.mutex.Lock()
	c.isWriting = false
	c.dequeued.Broadcast()
	c.startWriter() // For what others queued meanwhile; the caller has work of its own.
	c.mutex.Unlock()
}

// startWriter requires c.mutex.
func (c *Conn) startWriter() {
	if !c.isWriting && !c.queue.isEmpty() {
		c.isWriting = true
		go c.writeUntilEmpty()
	}
}

func (c *Conn) writeUntilEmpty() {
	err := c.socket.writeBuffered(c.options.WriteTimeout)
	for err == nil {
		c.mutex.Lock()
		c.takenBytes = c.queue.getFrameBytes()
		frames := c.queue.takeFrames()
		c.isWriting = frames != nil
		c.dequeued.Broadcast()
		c.mutex.Unlock()
		if frames == nil {
			return
		}
		err = c.writeFrames(frames.data)
		frames.release()
	}
	_ = c.closeWithError(err)
}

func (c *Conn) writeFrames(frames []byte) error {
	for chunk := range slices.Chunk(frames, writeChunkBytes) {
		if _, err := c.tls.Write(chunk); err != nil {
			return err
		}
		if err := c.socket.writeBuffered(c.options.WriteTimeout); err != nil {
			return err
		}
	}
	return nil
}
