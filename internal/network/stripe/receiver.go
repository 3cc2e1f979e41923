package stripe

import (
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/rivenmoor/heptad/internal/network/transport"
)

// Temporary errors of a Core.
var (
	// ErrBulkMessageReady tells the caller of ReadStream to call TakeBulkMessage.
	ErrBulkMessageReady = errors.New("a bulk message is ready")
	// ErrWindowFull tells the caller of AddSegment to repeat the call after ReadStream has made progress.
	ErrWindowFull = errors.New("the segment is beyond the receive window")
)

// receiver is the part of a Core that merges the input of all connections.
type receiver struct {
	reassembler reassembler
	// segmentLimiter bounds the work for all stripes together.
	segmentLimiter    *rate.Limiter
	isReceivingStream bool
	// peerSentCount is the number of data segments that the other end has reported as sent.
	peerSentCount uint64
	bulkMessage   []byte
	// bulkMessage waits until streamOffset, the count of the bytes that ReadStream has returned, reaches barrierOffset.
	streamOffset, barrierOffset uint64
	// nextBarrierOffset is that of the latest controlBulkBarrier.
	nextBarrierOffset uint64
}

// IsReceivingStream reports whether messages come from ReadStream. From then on, the driver passes the messages of the
// base connection to AddBulkMessage.
func (r *receiver) IsReceivingStream() bool { return r.isReceivingStream }

// AddSegment copies a frame of a stripe. The driver must not read that stripe for readDelay, and until it has repeated
// a call that returned ErrWindowFull. That cannot deadlock with a correct sender, whose sequence numbers increase on
// each stripe: the segment that ReadStream needs is never behind a refused one. Any other error ends the link.
func (c *Core) AddSegment(frame []byte, now time.Time) (readDelay time.Duration, err error) {
	received, err := parseSegment(frame)
	if err != nil {
		return 0, err
	}
	if !c.reassembler.isWithinWindow(received) {
		return 0, ErrWindowFull
	}
	if !received.isParity() {
		c.reassembler.countArrival(received.sequence, now, computeLateThreshold(c.GetRoundTrip()))
	}
	return c.segmentLimiter.ReserveN(now, 1).DelayFrom(now), c.reassembler.storeSegment(received)
}

// HasBulkMessage reports whether the message of AddBulkMessage has not been taken yet.
func (r *receiver) HasBulkMessage() bool { return r.bulkMessage != nil }

// AddBulkMessage retains message until the stream has been read up to its barrier. It requires !HasBulkMessage.
func (r *receiver) AddBulkMessage(message []byte) {
	r.bulkMessage, r.barrierOffset = message, r.nextBarrierOffset
}

// TakeBulkMessage follows ErrBulkMessageReady.
func (r *receiver) TakeBulkMessage() []byte {
	message := r.bulkMessage
	r.bulkMessage = nil
	return message
}

// ReadStream is the input of a transport.StreamReader. Its temporary errors are ErrBulkMessageReady and
// transport.ErrWouldBlock. Any other ends the link.
func (r *receiver) ReadStream(buffer []byte) (int, error) {
	if r.bulkMessage != nil && r.streamOffset >= r.barrierOffset {
		return 0, ErrBulkMessageReady
	}
	byteCount, err := r.reassembler.readBytes(buffer)
	if byteCount == 0 && err == nil {
		return 0, transport.ErrWouldBlock
	}
	r.streamOffset += uint64(byteCount)
	return byteCount, err
}

// isNextSegmentMissing reports whether the next segment to read has been sent and has not arrived. Feedback alone
// cannot tell, because the base connection is not read while bulk messages wait at their barrier.
func (r *receiver) isNextSegmentMissing() bool {
	isSent := r.reassembler.readSequence < max(r.peerSentCount, r.reassembler.endSequence)
	isBeforeBarrier := r.bulkMessage != nil && r.streamOffset < r.barrierOffset
	return (isSent || isBeforeBarrier) && !r.reassembler.hasNextSegment()
}
