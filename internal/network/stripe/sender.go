package stripe

import (
	"encoding/binary"
	"time"

	"github.com/rivenmoor/heptad/internal/network/transport"
)

const (
	// startStripeCount is the number of stripes at which the stream leaves the base connection.
	startStripeCount = minStripeCount / 2
	// coalescingInterval is the default of Config.CoalescingInterval.
	coalescingInterval = time.Millisecond
	// windowPollInterval is the time until the next attempt when no stripe can send. The kernel has no event for that.
	windowPollInterval = 2 * time.Millisecond
	// maxProtectedBacklogBytes is the backlog above which groups get no parity: it would only lengthen the queue.
	maxProtectedBacklogBytes = 256 << 10
)

type stripeConn struct {
	conn   Conn
	socket *socketMonitor
}

// sender is the part of a Core that cuts messages into segments, and passes those to the stripes.
type sender struct {
	base               Conn
	maxQueuedBytes     int
	coalescingInterval time.Duration

	sentSegmentCount, sentDataCount, sentDataBytes, sentParityBytes uint64

	stripes []stripeConn
	// activeStripeCount is the number of stripes that the link needs at its current rate.
	activeStripeCount, nextStripeIndex int

	isStriped bool
	queue     transport.StreamQueue
	// streamLength counts the bytes that have entered queue. sentBarrierOffset was its value at the latest bulk barrier.
	streamLength, sentBarrierOffset uint64

	estimator lateEstimator
	encoder   groupEncoder
	frame     transport.Encoded
	// payloadBytes fill one packet of the latest data segment's stripe.
	payloadBytes int
	// parityTime is when the current group ends. No data segment is sent before pollTime, and no partial one before
	// partialTime.
	parityTime, pollTime, partialTime time.Time
}

// startStream moves later messages to the stripes, if there are enough. The control frame follows every earlier message
// on the base connection, which preserves the order. After a full queue, the caller tries again.
func (s *sender) startStream() {
	if s.isStriped || len(s.stripes) < startStripeCount || s.base.SendControl([]byte{controlStreamStart}) != nil {
		return
	}
	s.isStriped = true
	setCongestionControl(s.base, bulkAlgorithms)
}

// IsSendingStream reports whether messages go to Queue. Until then the driver queues them on the base connection.
func (s *sender) IsSendingStream() bool { return s.isStriped }

// Queue encodes messages into the stream, all or none and adjacent. It returns transport.ErrQueueFull.
func (s *sender) Queue(messages ...transport.Message) error {
	earlierBytes := s.queue.GetQueuedBytes()
	err := s.queue.QueueMessages(s.maxQueuedBytes, messages...)
	s.streamLength += uint64(s.queue.GetQueuedBytes() - earlierBytes)
	return err
}

// GetQueuedBytes returns the size of the part of the stream that waits for Transmit.
func (s *sender) GetQueuedBytes() int { return s.queue.GetQueuedBytes() }

// SendBulkBarrier must precede each bulk message. It keeps that from overtaking the messages of Queue.
func (s *sender) SendBulkBarrier() error {
	if s.sentBarrierOffset == s.streamLength {
		return nil
	}
	err := s.base.SendControl(binary.BigEndian.AppendUint64([]byte{controlBulkBarrier}, s.streamLength))
	if err == nil {
		s.sentBarrierOffset = s.streamLength
	}
	return err
}

// GetTransmitTime returns when Transmit is due, which is the earlier of the next data segment and the current group's
// parity. hasWork is false if neither waits.
func (s *sender) GetTransmitTime() (dueTime time.Time, hasWork bool) {
	queuedBytes, dataTime := s.queue.GetQueuedBytes(), s.pollTime
	if queuedBytes < s.payloadBytes && s.partialTime.After(dataTime) {
		dataTime = s.partialTime
	}
	if len(s.encoder.dataShards) > 0 && (queuedBytes == 0 || s.parityTime.Before(dataTime)) {
		return s.parityTime, true
	}
	return dataTime, queuedBytes > 0
}

// Transmit sends at most one data segment, or the parity of one group. It requires that GetTransmitTime is not after
// now.
func (s *sender) Transmit(now time.Time) {
	if len(s.encoder.dataShards) > 0 && !s.parityTime.After(now) {
		s.sendParity()
	} else {
		s.sendData(now)
	}
}

// sendData sends one data segment, or sets pollTime.
func (s *sender) sendData(now time.Time) {
	selected := s.selectStripe()
	if selected == nil {
		s.pollTime = now.Add(windowPollInterval)
		return
	}
	data := acquireShard()
	s.payloadBytes = computePayloadBytes(selected.socket.getPacketBytes())
	data.setPayloadLength(s.queue.TakeBytes(data.getPayloadBuffer()[:s.payloadBytes]))
	s.sentDataBytes += s.writeSegment(selected.conn, s.encoder.addData(data))
	s.sentDataCount++
	if len(data.getPayload()) < s.payloadBytes {
		s.partialTime = now.Add(s.coalescingInterval)
	}
	// One stall must not delay two segments of a group, so a group ends before it needs more stripes than there are.
	switch dataCount := len(s.encoder.dataShards); {
	case dataCount == maxDataCount || dataCount+1+s.computeParityCount(dataCount+1) > s.countActiveStripes():
		s.parityTime = now
	case dataCount == 1:
		s.parityTime = now.Add(groupDuration)
	}
}

func (s *sender) computeParityCount(dataCount int) int {
	return computeParityCount(dataCount, s.estimator.getLateFraction())
}

// sendParity ends the current group. Parity that no stripe can send at once is dropped.
func (s *sender) sendParity() {
	parityCount := 0
	if s.queue.GetQueuedBytes() <= maxProtectedBacklogBytes {
		parityCount = s.computeParityCount(len(s.encoder.dataShards))
	}
	s.encoder.finishGroup(parityCount, func(parity segment) {
		if selected := s.selectStripe(); selected != nil {
			s.sentParityBytes += s.writeSegment(selected.conn, parity)
		}
	})
}

func (s *sender) countActiveStripes() int { return min(len(s.stripes), s.activeStripeCount) }

// selectStripe returns the next active stripe in round-robin order that can transmit a packet at once, else any other
// that can, or nil. On few stripes, most acknowledgments travel with the other direction's segments.
func (s *sender) selectStripe() *stripeConn {
	activeCount := s.countActiveStripes()
	for index := range s.stripes {
		candidate := &s.stripes[index]
		if index < activeCount {
			s.nextStripeIndex = (s.nextStripeIndex + 1) % activeCount
			candidate = &s.stripes[s.nextStripeIndex]
		}
		if candidate.conn.CanSend() && candidate.socket.hasSendWindow() {
			return candidate
		}
	}
	return nil
}

// writeSegment returns the size of the segment.
func (s *sender) writeSegment(conn Conn, sent segment) uint64 {
	s.frame = appendSegment(s.frame[:0], sent)
	conn.SendSegment(&s.frame)
	s.sentSegmentCount++
	return uint64(len(s.frame))
}
