package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
)

// A frame is a 32-bit big-endian header and a payload. The header's two high bits are the kind, and
// the rest is the payload's length. An empty message frame is a keepalive.
const (
	headerSize = 4
	lengthMask = 1<<30 - 1

	kindMessage          = 0 << 30
	kindBulkFragment     = 1 << 30
	kindLastBulkFragment = 2 << 30
)

// initialPayloadBytes is the most that a header alone makes the reader allocate.
const initialPayloadBytes = 8 << 10

// ErrInvalidFrame reports a frame that is too long or of an unexpected kind.
var ErrInvalidFrame = errors.New("invalid frame")

type frameReader struct {
	input         io.Reader // Needs no buffer: crypto/tls holds a whole record.
	maxFrameBytes int
	acceptsBulk   bool
	header        [headerSize]byte
	bulk          []byte // The fragments so far of an incomplete bulk message.
	// payloadBytes is the memory of the latest frame, if that has outgrown initialPayloadBytes, until the next readFrame.
	payloadBytes atomic.Int64
}

func newFrameReader(input io.Reader, maxFrameBytes int, acceptsBulk bool) frameReader {
	return frameReader{input: input, maxFrameBytes: maxFrameBytes, acceptsBulk: acceptsBulk}
}

// readFrame returns the next complete message that is not empty. It uses buffer for one that fits.
func (r *frameReader) readFrame(buffer []byte) ([]byte, error) {
	r.payloadBytes.Store(0)
	for {
		if _, err := io.ReadFull(r.input, r.header[:]); err != nil {
			return nil, err
		}
		header := binary.BigEndian.Uint32(r.header[:])
		kind, length := header&^lengthMask, int(header&lengthMask)
		var message []byte
		var err error
		switch {
		case kind == kindMessage:
			message, err = r.appendPayload(buffer[:0], length)
		case kind == kindBulkFragment && r.acceptsBulk:
			r.bulk, err = r.appendPayload(r.bulk, length)
		case kind == kindLastBulkFragment && r.acceptsBulk:
			message, err = r.appendPayload(r.bulk, length)
			r.bulk = nil
		default:
			err = fmt.Errorf("%w: header=%#08x has an unexpected kind", ErrInvalidFrame, header)
		}
		if err != nil || len(message) > 0 {
			return message, err
		}
	}
}

// appendPayload allocates in proportion to the bytes that have arrived, not to the claimed length.
func (r *frameReader) appendPayload(message []byte, length int) ([]byte, error) {
	totalLength := len(message) + length
	if totalLength > r.maxFrameBytes {
		return nil, fmt.Errorf("%w: %d bytes, limit %d", ErrInvalidFrame, totalLength, r.maxFrameBytes)
	}
	for len(message) < totalLength {
		start := len(message)
		end := min(totalLength, max(initialPayloadBytes, 8*start))
		if start == 0 && cap(message) < end {
			message = make([]byte, end) // Faster than growing.
		}
		message = slices.Grow(message[:start], end-start)[:end]
		if start > 0 {
			r.payloadBytes.Store(int64(end))
		}
		if _, err := io.ReadFull(r.input, message[start:]); err != nil {
			return nil, fmt.Errorf("read a frame of %d bytes: %w", length, err)
		}
	}
	return message, nil
}
