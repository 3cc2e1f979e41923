package stripe

import (
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/network/transport"
)

const (
	// startStripeCount is the number of stripes at which the stream leaves the base connection.
	startStripeCount = minStripeCount / 2
	// coalescingInterval is the least time between two data segments that are not full.
	coalescingInterval = time.Millisecond
	// windowPollInterval is the time until the next attempt when no stripe can send. The kernel has no event for that.
	windowPollInterval = 2 * time.Millisecond
	// maxInlineStepCount bounds the segments or groups that a caller of Flush sends itself.
	maxInlineStepCount = 2
	// maxProtectedBacklogBytes is the backlog above which groups get no parity: it would only lengthen the queue.
	maxProtectedBacklogBytes = 256 << 10
)

type stripeConn struct {
	conn   *transport.Conn
	socket *socketMonitor
}

// sender passes messages to the base connection until there are enough stripes, and from then on to those.
type sender struct {
	base           *transport.Conn
	maxQueuedBytes int
	closeLink      func(cause error)

	sentSegmentCount, sentDataCount, sentDataBytes, sentParityBytes atomic.Uint64

	// activeStripeCount is the number of stripes that the link needs at its current rate.
	activeStripeCount atomic.Int64

	mutex     sync.Mutex
	stripes   []stripeConn // Only appended to.
	isStriped bool
	queue     transport.StreamQueue
	dequeued  sync.Cond
	estimator lateEstimator
	closeErr  error
	timer     *time.Timer
	// streamLength counts the bytes that have entered queue. barrierOffset was its value at the latest bulk barrier.
	streamLength, barrierOffset uint64
	// isTransmitting is true while a goroutine runs transmitAndUnlock. It owns the remaining fields.
	isTransmitting bool

	encoder         groupEncoder
	frame           transport.Encoded
	nextStripeIndex int
	// payloadBytes fill one packet of the latest data segment's stripe.
	payloadBytes int
	// parityTime is when the current group ends. No data segment is sent before pollTime, and no partial one before partialTime.
	parityTime, pollTime, partialTime time.Time
}

func newSender(base *transport.Conn, maxQueuedBytes int, closeLink func(cause error)) *sender {
	s := &sender{base: base, maxQueuedBytes: maxQueuedBytes, closeLink: closeLink, payloadBytes: defaultPayloadBytes}
	s.activeStripeCount.Store(minStripeCount)
	s.dequeued.L = &s.mutex
	return s
}

func (s *sender) addStripe(conn *transport.Conn) {
	setCongestionControl(conn, stripeAlgorithms)
	s.mutex.Lock()
	s.stripes = append(s.stripes, stripeConn{conn: conn, socket: newSocketMonitor(conn)})
	s.mutex.Unlock()
	s.startStream()
}

// startStream moves later messages to the stripes, if there are enough. The control frame follows every earlier message
// on the base connection, which preserves the order. After a full queue, the caller tries again.
func (s *sender) startStream() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStriped || len(s.stripes) < startStripeCount || s.base.SendControl([]byte{controlStreamStart}) != nil {
		return
	}
	s.isStriped = true
	s.timer = time.AfterFunc(0, s.flushQueue)
	setCongestionControl(s.base, bulkAlgorithms)
}

func (s *sender) queueMessages(messages []transport.Message) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.closeErr != nil:
		return s.closeErr
	case s.isStriped:
		earlierBytes := s.queue.GetQueuedBytes()
		err := s.queue.QueueMessages(s.maxQueuedBytes, messages...)
		s.streamLength += uint64(s.queue.GetQueuedBytes() - earlierBytes)
		return err
	default:
		return s.base.Queue(messages...)
	}
}

// sendBulkBarrier keeps the next bulk message from overtaking the messages that are queued for the stripes.
func (s *sender) sendBulkBarrier() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.barrierOffset == s.streamLength {
		return nil
	}
	err := s.base.SendControl(binary.BigEndian.AppendUint64([]byte{controlBulkBarrier}, s.streamLength))
	if err == nil {
		s.barrierOffset = s.streamLength
	}
	return err
}

func (s *sender) flushQueue() {
	s.mutex.Lock()
	switch {
	case !s.isStriped:
		s.mutex.Unlock()
		s.base.Flush()
	case s.isTransmitting:
		s.mutex.Unlock()
	default:
		s.isTransmitting = true
		s.transmitAndUnlock(true)
	}
}

// transmitAndUnlock sends everything that is due, and sets the timer for the rest. It requires s.mutex, which it
// releases during system calls.
func (s *sender) transmitAndUnlock(isInline bool) {
	defer s.mutex.Unlock()
	for stepCount := 0; s.closeErr == nil; stepCount++ {
		dueTime, isParity, hasWork := s.findNextStep()
		if !hasWork {
			break
		}
		now := time.Now()
		if dueTime.After(now) {
			s.timer.Reset(dueTime.Sub(now))
			break
		}
		if isInline && stepCount == maxInlineStepCount {
			go func() {
				s.mutex.Lock()
				s.transmitAndUnlock(false)
			}()
			return
		}
		if isParity || s.isGroupDue(now) {
			s.sendParity()
		} else {
			s.sendData(now)
		}
	}
	s.isTransmitting = false
}

func (s *sender) isGroupDue(now time.Time) bool {
	return len(s.encoder.dataShards) > 0 && !s.parityTime.After(now)
}

// findNextStep returns the earlier of the next data segment and the current group's parity.
func (s *sender) findNextStep() (dueTime time.Time, isParity, hasWork bool) {
	queuedBytes, dataTime := s.queue.GetQueuedBytes(), s.pollTime
	if queuedBytes < s.payloadBytes && s.partialTime.After(dataTime) {
		dataTime = s.partialTime
	}
	if len(s.encoder.dataShards) > 0 && (queuedBytes == 0 || s.parityTime.Before(dataTime)) {
		return s.parityTime, true, true
	}
	return dataTime, false, queuedBytes > 0
}

// sendData sends one data segment, or sets pollTime. It requires s.mutex, and releases it meanwhile.
func (s *sender) sendData(now time.Time) {
	stripes, lateFraction := s.stripes, s.estimator.getLateFraction()
	s.mutex.Unlock()
	selected := s.selectStripe(stripes)
	s.mutex.Lock()
	if selected == nil || s.closeErr != nil {
		s.pollTime = now.Add(windowPollInterval)
		return
	}
	data := acquireShard()
	s.payloadBytes = computePayloadBytes(selected.socket.getPacketBytes())
	data.setPayloadLength(s.queue.TakeBytes(data.getPayloadBuffer()[:s.payloadBytes]))
	s.dequeued.Broadcast()
	s.mutex.Unlock()
	defer s.mutex.Lock()

	s.writeSegment(selected.conn, s.encoder.addData(data), &s.sentDataBytes)
	s.sentDataCount.Add(1)
	if len(data.getPayload()) < s.payloadBytes {
		s.partialTime = now.Add(coalescingInterval)
	}
	// One stall must not delay two segments of a group, so a group ends before it needs more stripes than there are.
	switch dataCount := len(s.encoder.dataShards); {
	case dataCount == maxDataCount || dataCount+1+computeParityCount(dataCount+1, lateFraction) > s.countActiveStripes(stripes):
		s.parityTime = now
	case dataCount == 1:
		s.parityTime = now.Add(groupDuration)
	}
}

// sendParity ends the current group. Parity that no stripe can send at once is dropped. It requires s.mutex, and
// releases it meanwhile.
func (s *sender) sendParity() {
	stripes, parityCount := s.stripes, 0
	if s.queue.GetQueuedBytes() <= maxProtectedBacklogBytes {
		parityCount = computeParityCount(len(s.encoder.dataShards), s.estimator.getLateFraction())
	}
	s.mutex.Unlock()
	defer s.mutex.Lock()
	s.encoder.finishGroup(parityCount, func(parity segment) {
		if selected := s.selectStripe(stripes); selected != nil {
			s.writeSegment(selected.conn, parity, &s.sentParityBytes)
		}
	})
}

func (s *sender) countActiveStripes(stripes []stripeConn) int {
	return min(len(stripes), int(s.activeStripeCount.Load()))
}

// selectStripe returns the next active stripe in round-robin order that can transmit a packet at once, else any other
// that can, or nil. On few stripes, most acknowledgments travel with the other direction's segments.
func (s *sender) selectStripe(stripes []stripeConn) *stripeConn {
	activeCount := s.countActiveStripes(stripes)
	for index := range stripes {
		candidate := &stripes[index]
		if index < activeCount {
			s.nextStripeIndex = (s.nextStripeIndex + 1) % activeCount
			candidate = &stripes[s.nextStripeIndex]
		}
		if candidate.conn.GetBufferedBytes() == 0 && candidate.socket.hasSendWindow() {
			return candidate
		}
	}
	return nil
}

func (s *sender) writeSegment(conn *transport.Conn, sent segment, byteCounter *atomic.Uint64) {
	s.frame = appendSegment(s.frame[:0], sent)
	if err := conn.Send(&s.frame); err != nil {
		s.closeLink(fmt.Errorf("write a stripe: %w", err))
		return
	}
	s.sentSegmentCount.Add(1)
	byteCounter.Add(uint64(len(s.frame)))
}

func (s *sender) addFeedback(arrivedCount, lateCount uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.estimator.addFeedback(arrivedCount, lateCount)
}

func (s *sender) getStripes() []stripeConn {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.stripes
}

func (s *sender) getQueuedBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queue.GetQueuedBytes()
}

func (s *sender) waitForSpace(maxBytes int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.queue.GetQueuedBytes() > maxBytes {
		if !s.isTransmitting {
			s.timer.Reset(0)
		}
		s.dequeued.Wait()
	}
}

func (s *sender) closeWithError(cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeErr, s.queue = cause, transport.StreamQueue{}
	s.dequeued.Broadcast()
}
