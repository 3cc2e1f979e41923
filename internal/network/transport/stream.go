package transport

import "io"

// minProgressMessageBytes is the largest message of a stream whose parts are not reported as progress.
const minProgressMessageBytes = 16 << 10

// StreamQueue encodes messages as the frames of a Conn, for a caller that transmits the bytes itself. The zero value
// is an empty queue. It is not safe for concurrent use.
type StreamQueue struct {
	queue sendQueue
	// head precedes queue, and has been consumed up to headOffset. It may be nil.
	head       *pooledBuffer
	headOffset int
}

// QueueMessages is Conn.Queue with the limit maxQueuedBytes.
func (q *StreamQueue) QueueMessages(maxQueuedBytes int, messages ...Message) error {
	var sizeBuffer [4]int
	return q.queue.appendFrames(kindMessage, messages, appendSizes(sizeBuffer[:0], messages), maxQueuedBytes)
}

// GetQueuedBytes returns the number of bytes that TakeBytes has not returned yet.
func (q *StreamQueue) GetQueuedBytes() int {
	if q.head == nil {
		return q.queue.getFrameBytes()
	}
	return q.queue.getFrameBytes() + len(q.head.data) - q.headOffset
}

// TakeBytes moves as many bytes as fit to buffer, and returns their count.
func (q *StreamQueue) TakeBytes(buffer []byte) (byteCount int) {
	for byteCount < len(buffer) && q.GetQueuedBytes() > 0 {
		copiedBytes := copy(buffer[byteCount:], q.peekBytes())
		q.discardBytes(copiedBytes)
		byteCount += copiedBytes
	}
	return byteCount
}

// peekBytes returns the next contiguous bytes, which are valid until discardBytes, or nil if the queue is empty.
func (q *StreamQueue) peekBytes() []byte {
	if q.head == nil {
		q.head, q.headOffset = q.queue.takeFrames(), 0
	}
	if q.head == nil {
		return nil
	}
	return q.head.data[q.headOffset:]
}

// discardBytes removes a prefix of the result of peekBytes.
func (q *StreamQueue) discardBytes(byteCount int) {
	q.headOffset += byteCount
	if q.headOffset == len(q.head.data) {
		q.head.release()
		q.head = nil
	}
}

// StreamReader decodes the bytes of a StreamQueue.
type StreamReader struct{ reader frameReader }

// NewStreamReader returns a reader that applies MaxFrameBytes and OnProgress of options.
func NewStreamReader(input io.Reader, options Options) *StreamReader {
	stream := &StreamReader{reader: newFrameReader(input, options.MaxFrameBytes, false)}
	stream.reader.emptyFrames = newEmptyFrameLimiter()
	if options.OnProgress != nil {
		stream.reader.onProgress = func(byteCount int) {
			if stream.reader.messageLength > minProgressMessageBytes {
				options.OnProgress(byteCount)
			}
		}
	}
	return stream
}

// ReadFrameInto returns the next message, in buffer if it fits. After a temporary error of the input, the next call
// continues the frame in the earlier buffer.
func (r *StreamReader) ReadFrameInto(buffer []byte) ([]byte, error) {
	return r.reader.readFrame(buffer)
}
