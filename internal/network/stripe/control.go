package stripe

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/rivenmoor/heptad/internal/network/transport"
)

// The first byte of a control frame is its type.
const (
	controlProbe       = 1 // With a nonce.
	controlProbeReply  = 2 // With the probe's nonce.
	controlStreamStart = 3 // The sender's later messages are on the stripes.
	controlFeedback    = 4 // With a feedback.
	controlBulkBarrier = 5 // With the stream offset (8 bytes) that precedes every bulk message that ends later.
)

const (
	feedbackInterval = 250 * time.Millisecond
	// missingSegmentTimeout closes a link with a stripe that has failed silently, if parity does not replace it.
	missingSegmentTimeout = 5 * time.Second
	// On a congested path, the stripes can starve the base connection. While they deliver, it may be silent for
	// baseTimeoutFactor times the link's IdleTimeout. They carry about as many keepalives per IdleTimeout meanwhile.
	baseTimeoutFactor = 3
	// maxJoiningCount bounds the concurrent handshakes of a link.
	maxJoiningCount = 16
)

// ErrStalled reports a link that was closed because its stripes made no progress.
var ErrStalled = errors.New("the link's stripes are stalled")

// errStreamStarted ends the direct reading of the base connection. The second one closes the link.
var errStreamStarted = fmt.Errorf("%w: repeated start of the striped stream", transport.ErrInvalidFrame)

// feedback is encoded in big-endian order, without padding.
type feedback struct {
	// SentCount is the total of sent data segments.
	SentCount uint64
	// ArrivedCount and LateCount count the received data segments since the previous feedback.
	ArrivedCount, LateCount uint32
	// StripeTarget is the stripe count that the sender of the feedback needs.
	StripeTarget uint8
}

func (l *Link) handleControlFrame(frame []byte) error {
	l.startProbing() // The other end is a Link, so it accepts control frames.
	var received feedback
	switch frameType, body := frame[0], frame[1:]; {
	case frameType == controlProbe && len(body) == nonceBytes:
		frame[0] = controlProbeReply
		_ = l.base.SendControl(frame) // Probes are repeated.
	case frameType == controlProbeReply && len(body) == nonceBytes:
		l.prober.recordReply(probeNonce(body), time.Now())
	case frameType == controlStreamStart && len(body) == 0:
		return errStreamStarted
	case frameType == controlFeedback && len(body) == binary.Size(received):
		_, _ = binary.Decode(body, binary.BigEndian, &received) // The length is checked.
		l.receiver.setPeerSentCount(received.SentCount)
		l.sender.addFeedback(received.ArrivedCount, received.LateCount)
		l.peerStripeTarget.Store(int64(min(received.StripeTarget, MaxStripeCount)))
	case frameType == controlBulkBarrier && len(body) == 8:
		l.bulkBarrier = binary.BigEndian.Uint64(body)
	default:
		return fmt.Errorf("%w: control frame with type=%d body_bytes=%d", transport.ErrInvalidFrame, frameType, len(body))
	}
	return nil
}

// linkSample holds a link's counters at one time.
type linkSample struct {
	receiveCounters
	time                            time.Time
	sentSegmentCount, sentDataCount uint64
	baseWaitID                      uint64
}

func (l *Link) takeSample() linkSample {
	return linkSample{
		l.receiver.getCounters(), time.Now(), l.sender.sentSegmentCount.Load(), l.sender.sentDataCount.Load(),
		l.base.GetWaitID(),
	}
}

// stallTimer counts intervals instead of reading the clock, so a pause of this process is not a stall.
type stallTimer time.Duration

// addInterval returns the duration of the current stall.
func (t *stallTimer) addInterval(isStalled bool) time.Duration {
	*t += stallTimer(feedbackInterval)
	if !isStalled {
		*t = 0
	}
	return time.Duration(*t)
}

// runAdaptation adds stripes, sends feedback and detects stalls, until the link ends. A local link never runs it.
func (l *Link) runAdaptation() {
	var receiveStall, sendStall, sendPause, linkSilence stallTimer
	previous := l.takeSample()
	l.addStripes(minStripeCount)
	for l.sleepFor(feedbackInterval) {
		current := l.takeSample()
		target := computeStripeTarget(current.sentSegmentCount-previous.sentSegmentCount, current.time.Sub(previous.time), l.GetRoundTrip())
		activeCount := max(target, int(l.peerStripeTarget.Load()))
		l.sender.activeStripeCount.Store(int64(activeCount))
		l.addStripes(activeCount)
		l.sender.startStream()
		hasSent, hasRead := current.sentDataCount > previous.sentDataCount, current.readSequence > previous.readSequence
		if hasSent || current.arrivedCount > previous.arrivedCount {
			l.sendFeedback(feedback{
				SentCount:    current.sentDataCount,
				ArrivedCount: uint32(current.arrivedCount - previous.arrivedCount),
				LateCount:    uint32(current.lateCount - previous.lateCount),
				StripeTarget: uint8(target),
			})
		}
		if receiveStall.addInterval(!hasRead && l.receiver.isNextSegmentMissing()) >= missingSegmentTimeout {
			l.closeWithError(fmt.Errorf("%w: sequence=%d is missing for %s", ErrStalled, current.readSequence, missingSegmentTimeout))
		}
		if sendStall.addInterval(!hasSent && l.sender.getQueuedBytes() > 0) >= l.options.WriteTimeout {
			l.closeWithError(fmt.Errorf("%w: none has accepted a segment for %s", ErrStalled, l.options.WriteTimeout))
		}
		isBaseSilent := l.options.IdleTimeout > 0 && current.baseWaitID != 0 && current.baseWaitID == previous.baseWaitID
		if sendPause.addInterval(isBaseSilent && !hasSent) >= l.options.IdleTimeout/baseTimeoutFactor && isBaseSilent {
			_ = l.Send(transport.Encoded(nil)) // A full queue needs no keepalive.
		}
		isSilent := isBaseSilent && current.arrivedCount == previous.arrivedCount
		if linkSilence.addInterval(isSilent) >= l.options.IdleTimeout && isSilent {
			l.closeWithError(fmt.Errorf("no byte has arrived for %s: %w", l.options.IdleTimeout, os.ErrDeadlineExceeded))
		}
		previous = current
	}
}

func (l *Link) sendFeedback(sent feedback) {
	frame, _ := binary.Append([]byte{controlFeedback}, binary.BigEndian, sent) // The type has a fixed size.
	_ = l.base.SendControl(frame)                                              // Feedback is repeated.
}

// addStripes starts the dials that target needs, if this end is the dialer. A later call repeats a failed one.
func (l *Link) addStripes(target int) {
	limit := int64(min(target, len(l.sender.getStripes())+maxJoiningCount))
	for l.dial != nil && l.reservedStripeCount.Load() < limit {
		l.reservedStripeCount.Add(1)
		go func() {
			conn, err := l.dialStripe()
			if err != nil {
				l.sleepFor(redialDelay)
				l.reservedStripeCount.Add(-1)
				return
			}
			l.serveStripe(conn)
		}()
	}
}

// sleepFor returns false if the link has ended.
func (l *Link) sleepFor(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-l.ctx.Done():
		return false
	}
}
