package stripe

import (
	"errors"
	"sync"
	"time"
)

// errBulkMessageReady is a temporary error of receiver.Read.
var errBulkMessageReady = errors.New("a bulk message is ready")

// receiver passes the input of all connections of a link to the one goroutine that calls ReadFrame.
type receiver struct {
	// onProgress, which may be nil, and beforeWait are called by Read.
	onProgress func(byteCount int)
	beforeWait func()

	mutex       sync.Mutex
	reassembler reassembler
	// peerSentCount is the number of data segments that the other end has reported as sent.
	peerSentCount     uint64
	bulkMessage       []byte
	bulkProgressBytes int
	closeErr          error
	// bulkMessage waits until streamOffset, the count of the bytes that Read has returned, reaches barrierOffset.
	streamOffset, barrierOffset uint64
	// readable wakes the caller of Read, and writable the readers of the connections.
	readable, writable sync.Cond
}

func newReceiver(onProgress func(byteCount int)) *receiver {
	r := &receiver{onProgress: onProgress}
	r.readable.L, r.writable.L = &r.mutex, &r.mutex
	return r
}

// addSegment blocks until received is within the window. That cannot deadlock with a correct sender, whose sequence
// numbers increase on each stripe: the segment that Read needs is never behind a blocked one.
func (r *receiver) addSegment(received segment, now time.Time, lateThreshold time.Duration) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !received.isParity() {
		r.reassembler.countArrival(received.sequence, now, lateThreshold)
	}
	for r.closeErr == nil && !r.reassembler.isWithinWindow(received) {
		r.writable.Wait()
	}
	if r.closeErr != nil {
		return r.closeErr
	}
	if received.getEndSequence() > r.reassembler.readSequence {
		r.readable.Signal()
	}
	return r.reassembler.storeSegment(received)
}

// addBulkMessage blocks until the previous bulk message is taken. Read returns the stream up to barrierOffset first.
func (r *receiver) addBulkMessage(message []byte, barrierOffset uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for r.closeErr == nil && r.bulkMessage != nil {
		r.writable.Wait()
	}
	r.bulkMessage, r.barrierOffset = message, barrierOffset
	r.readable.Signal()
}

func (r *receiver) addBulkProgress(byteCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.bulkProgressBytes += byteCount
	r.readable.Signal()
}

// takeBulkMessage follows errBulkMessageReady.
func (r *receiver) takeBulkMessage() []byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	message := r.bulkMessage
	r.bulkMessage = nil
	r.writable.Broadcast()
	return message
}

// Read blocks until it can return bytes of the stream, errBulkMessageReady or the cause of the link's end.
func (r *receiver) Read(buffer []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for hasFlushed := false; r.closeErr == nil; {
		if byteCount := r.bulkProgressBytes; byteCount > 0 {
			r.bulkProgressBytes = 0
			r.callUnlocked(func() { r.onProgress(byteCount) })
		}
		if r.bulkMessage != nil && r.streamOffset >= r.barrierOffset {
			return 0, errBulkMessageReady
		}
		byteCount, err := r.reassembler.readBytes(buffer)
		switch {
		case byteCount > 0 || err != nil:
			r.streamOffset += uint64(byteCount)
			// Blocked readers are a whole window ahead, so they need not wake for every segment.
			if r.reassembler.readOffset == 0 && r.reassembler.readSequence%MaxStripeCount == 0 {
				r.writable.Broadcast()
			}
			return byteCount, err
		case !hasFlushed:
			hasFlushed = true
			r.callUnlocked(r.beforeWait)
		case r.closeErr == nil && r.bulkProgressBytes == 0:
			r.readable.Wait()
		}
	}
	return 0, r.closeErr
}

func (r *receiver) callUnlocked(call func()) {
	r.mutex.Unlock()
	defer r.mutex.Lock()
	call()
}

func (r *receiver) setPeerSentCount(segmentCount uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.peerSentCount = segmentCount
}

func (r *receiver) getCounters() receiveCounters {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.reassembler.receiveCounters
}

// isNextSegmentMissing reports whether the next segment to read has been sent and has not arrived. Feedback alone
// cannot tell, because the base connection is not read while bulk messages wait at their barrier.
func (r *receiver) isNextSegmentMissing() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isSent := r.reassembler.readSequence < max(r.peerSentCount, r.reassembler.endSequence)
	isBeforeBarrier := r.bulkMessage != nil && r.streamOffset < r.barrierOffset
	return (isSent || isBeforeBarrier) && !r.reassembler.hasNextSegment()
}

func (r *receiver) closeWithError(cause error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.closeErr = cause
	r.readable.Broadcast()
	r.writable.Broadcast()
}
