package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"golang.org/x/time/rate"
)

// A frame is a 32-bit big-endian header and a payload. The header's two high bits are the kind, and
// the rest is the payload's length. An empty message frame is a keepalive.
const (
	headerSize = 4
	lengthMask = 1<<30 - 1

	kindMessage          = 0 << 30
	kindBulkFragment     = 1 << 30
	kindLastBulkFragment = 2 << 30
	kindControl          = 3 << 30

	maxControlBytes = 64
)

// initialPayloadBytes is the most that a header alone makes the reader allocate.
const initialPayloadBytes = 8 << 10

// maxEmptyFramesPerSecond is also the burst, which covers the keepalives of a long pause of the reader.
const maxEmptyFramesPerSecond = 4096

func newEmptyFrameLimiter() *rate.Limiter {
	return rate.NewLimiter(maxEmptyFramesPerSecond, maxEmptyFramesPerSecond)
}

// ErrInvalidFrame reports a frame that is too long or of an unexpected kind.
var ErrInvalidFrame = errors.New("invalid frame")

type frameReader struct {
	input         io.Reader // Needs no buffer: crypto/tls holds a whole record.
	maxFrameBytes int
	acceptsBulk   bool
	// refusesKeepalives bounds the work of one readFrame, which would skip any number of them.
	refusesKeepalives bool
	// returnsControl is false if control frames count as keepalives.
	returnsControl bool
	// emptyFrames, if not nil, bounds the rate of keepalives and control frames.
	emptyFrames *rate.Limiter
	onProgress  func(byteCount int) // May be nil.
	// The current frame has headerLength bytes of its header, and ends when message has messageLength.
	header                      [headerSize]byte
	message                     []byte
	headerLength, messageLength int
	// An incomplete bulk message is bulkParts, of bulkPartBytes in total, and then bulk, which collects short fragments.
	bulkParts     [][]byte
	bulkPartBytes int
	bulk          []byte
	// payloadBytes is the memory of the latest frame, if that has outgrown initialPayloadBytes, until the next readFrame.
	payloadBytes atomic.Int64
}

func newFrameReader(input io.Reader, maxFrameBytes int, acceptsBulk bool) frameReader {
	return frameReader{input: input, maxFrameBytes: maxFrameBytes, acceptsBulk: acceptsBulk}
}

// readFrame returns the next complete message that is not empty. It uses buffer for one that fits. After a
// temporary error of the input, the next call continues the frame.
func (r *frameReader) readFrame(buffer []byte) ([]byte, error) {
	if r.headerLength < headerSize {
		r.payloadBytes.Store(0)
	}
	for {
		if r.headerLength < headerSize {
			if err := r.readHeader(buffer); err != nil {
				return nil, err
			}
		}
		if err := r.readPayload(); err != nil {
			return nil, err
		}
		message := r.message
		r.message, r.headerLength = nil, 0
		kind := r.getKind()
		isRateLimited := kind == kindControl || binary.BigEndian.Uint32(r.header[:]) == kind
		switch {
		case r.emptyFrames != nil && isRateLimited && !r.emptyFrames.Allow():
			return nil, fmt.Errorf("%w: more than %d control or empty frames per second", ErrInvalidFrame, maxEmptyFramesPerSecond)
		case kind == kindControl && !r.returnsControl:
		case kind == kindBulkFragment && len(message) < bulkFragmentBytes:
			r.bulk = message
		case kind == kindBulkFragment:
			r.bulkParts, r.bulkPartBytes = append(r.bulkParts, message), r.bulkPartBytes+len(message)
		case kind == kindLastBulkFragment && r.bulkParts != nil:
			message, r.bulkParts, r.bulkPartBytes = bytes.Join(append(r.bulkParts, message), nil), nil, 0
			return message, nil
		case len(message) > 0:
			return message, nil
		}
	}
}

// releaseBuffer copies an incomplete frame out of buffer, so that the caller can reuse that.
func (r *frameReader) releaseBuffer(buffer []byte) {
	if cap(r.message) > 0 && cap(buffer) > 0 && &r.message[:1][0] == &buffer[:1][0] {
		r.message = append([]byte(nil), r.message...)
	}
}

// getKind returns the kind of the latest complete header.
func (r *frameReader) getKind() uint32 { return binary.BigEndian.Uint32(r.header[:]) &^ lengthMask }

func (r *frameReader) readHeader(buffer []byte) error {
	count, err := io.ReadFull(r.input, r.header[r.headerLength:])
	if r.headerLength += count; err != nil {
		return err
	}
	header, earlierBytes := binary.BigEndian.Uint32(r.header[:]), 0
	switch kind := header &^ lengthMask; {
	case kind == kindMessage && (header != 0 || !r.refusesKeepalives):
		r.message = buffer[:0]
	case kind == kindLastBulkFragment && r.acceptsBulk && r.bulk == nil && r.bulkParts == nil:
		r.message = buffer[:0]
	case (kind == kindBulkFragment || kind == kindLastBulkFragment) && r.acceptsBulk:
		r.message, r.bulk, earlierBytes = r.bulk, nil, r.bulkPartBytes
	case kind == kindControl && header&lengthMask <= maxControlBytes && (r.returnsControl || !r.refusesKeepalives):
		r.message, r.messageLength = buffer[:0], int(header&lengthMask)
		return nil
	default:
		return fmt.Errorf("%w: header=%#08x has an unexpected kind", ErrInvalidFrame, header)
	}
	if r.messageLength = len(r.message) + int(header&lengthMask); earlierBytes+r.messageLength > r.maxFrameBytes {
		return fmt.Errorf("%w: %d bytes, limit %d", ErrInvalidFrame, earlierBytes+r.messageLength, r.maxFrameBytes)
	}
	return nil
}

// readPayload allocates in proportion to the bytes that have arrived, not to the claimed length.
func (r *frameReader) readPayload() error {
	for len(r.message) < r.messageLength {
		start := len(r.message)
		end := r.messageLength
		for end > max(initialPayloadBytes, 8*start) { // The last step is then the largest, so the others add a seventh.
			end = (end + 7) / 8
		}
		if start == 0 && cap(r.message) < end {
			r.message = make([]byte, 0, end) // Faster than growing.
		} else if start == cap(r.message) {
			r.message = append(make([]byte, 0, max(end, start+start/4)), r.message...) // A fragment may have successors.
			r.payloadBytes.Store(int64(end))
		}
		count, err := r.input.Read(r.message[start:min(r.messageLength, cap(r.message))])
		r.message = r.message[:start+count]
		isComplete := len(r.message) == r.messageLength
		if r.onProgress != nil && count > 0 && (!isComplete || r.getKind() == kindBulkFragment) {
			r.onProgress(count)
		}
		if errors.Is(err, ErrWouldBlock) && !isComplete {
			return err
		}
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		if err != nil && !isComplete {
			return fmt.Errorf("read a message of %d bytes: %w", r.messageLength, err)
		}
	}
	return nil
}
