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

// feedback is encoded in big-endian order, without padding.
type feedback struct {
	// SentCount is the total of sent data segments.
	SentCount uint64
	// ArrivedCount and LateCount count the received data segments since the previous feedback.
	ArrivedCount, LateCount uint32
	// StripeTarget is the stripe count that the sender of the feedback needs.
	StripeTarget uint8
}

// HandleControlFrame takes a control frame of the base connection, and may change it. An error ends the link.
func (c *Core) HandleControlFrame(frame []byte, now time.Time) error {
	if len(frame) == 0 {
		return fmt.Errorf("%w: empty control frame", transport.ErrInvalidFrame)
	}
	c.prober.start(now) // The other end is a link, so it accepts control frames.
	var received feedback
	switch frameType, body := frame[0], frame[1:]; {
	case frameType == controlProbe && len(body) == nonceBytes:
		frame[0] = controlProbeReply
		_ = c.base.SendControl(frame) // Probes are repeated.
	case frameType == controlProbeReply && len(body) == nonceBytes:
		c.prober.recordReply(probeNonce(body), now)
		if c.joiner.dial != nil && c.prober.isPathLong() {
			c.startAdapting(now)
		}
	case frameType == controlStreamStart && len(body) == 0:
		if c.isReceivingStream {
			return fmt.Errorf("%w: repeated start of the striped stream", transport.ErrInvalidFrame)
		}
		c.isReceivingStream = true
		c.startAdapting(now) // It detects stalls, also if no stripe has joined.
	case frameType == controlFeedback && len(body) == binary.Size(received):
		_, _ = binary.Decode(body, binary.BigEndian, &received) // The length is checked.
		c.peerSentCount, c.peerStripeTarget = received.SentCount, int(min(received.StripeTarget, MaxStripeCount))
		c.estimator.addFeedback(received.ArrivedCount, received.LateCount)
	case frameType == controlBulkBarrier && len(body) == 8:
		c.nextBarrierOffset = binary.BigEndian.Uint64(body)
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

func (c *Core) takeSample(now time.Time) linkSample {
	return linkSample{c.reassembler.receiveCounters, now, c.sentSegmentCount, c.sentDataCount, c.base.GetWaitID()}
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

// adaptation is the state of the periodic work of a link with stripes.
type adaptation struct {
	// previous has the zero time until the work starts, which it never does on a local link.
	previous                                        linkSample
	receiveStall, sendStall, sendPause, linkSilence stallTimer
	// peerStripeTarget is the stripe count that the other end needs for its sending rate.
	peerStripeTarget int
}

// getAdaptationTime returns when adaptLink is due, or the zero time.
func (a *adaptation) getAdaptationTime() time.Time {
	if a.previous.time.IsZero() {
		return time.Time{}
	}
	return a.previous.time.Add(feedbackInterval)
}

// startAdapting may be repeated.
func (c *Core) startAdapting(now time.Time) {
	if c.previous.time.IsZero() {
		c.previous = c.takeSample(now)
		c.joiner.startDials(minStripeCount)
	}
}

// adaptLink adds stripes and sends feedback, once per feedbackInterval. It returns the result of detectStall.
func (c *Core) adaptLink(now time.Time) error {
	previous, current := c.previous, c.takeSample(now)
	c.previous = current
	segmentCount := current.sentSegmentCount - previous.sentSegmentCount
	target := computeStripeTarget(segmentCount, now.Sub(previous.time), c.GetRoundTrip())
	c.activeStripeCount = max(target, c.peerStripeTarget)
	c.joiner.startDials(min(c.activeStripeCount, len(c.stripes)+maxJoiningCount))
	c.startStream()
	if current.sentDataCount > previous.sentDataCount || current.arrivedCount > previous.arrivedCount {
		frame, _ := binary.Append([]byte{controlFeedback}, binary.BigEndian, feedback{ // The type has a fixed size.
			SentCount:    current.sentDataCount,
			ArrivedCount: uint32(current.arrivedCount - previous.arrivedCount),
			LateCount:    uint32(current.lateCount - previous.lateCount),
			StripeTarget: uint8(target),
		})
		_ = c.base.SendControl(frame) // Feedback is repeated.
	}
	return c.detectStall(previous, current)
}

// detectStall returns an error if the link must end. It queues a keepalive while the base connection is silent.
func (c *Core) detectStall(previous, current linkSample) error {
	hasSent, hasRead := current.sentDataCount > previous.sentDataCount, current.readSequence > previous.readSequence
	if c.receiveStall.addInterval(!hasRead && c.isNextSegmentMissing()) >= missingSegmentTimeout {
		return fmt.Errorf("%w: sequence=%d is missing for %s", ErrStalled, current.readSequence, missingSegmentTimeout)
	}
	if c.sendStall.addInterval(!hasSent && c.GetQueuedBytes() > 0) >= c.options.WriteTimeout {
		return fmt.Errorf("%w: none has accepted a segment for %s", ErrStalled, c.options.WriteTimeout)
	}
	idleTimeout := c.options.IdleTimeout
	isBaseSilent := idleTimeout > 0 && current.baseWaitID != 0 && current.baseWaitID == previous.baseWaitID
	if c.sendPause.addInterval(isBaseSilent && !hasSent) >= idleTimeout/baseTimeoutFactor && isBaseSilent && c.isStriped {
		_ = c.Queue(transport.Encoded(nil)) // A full queue needs no keepalive.
	}
	isSilent := isBaseSilent && current.arrivedCount == previous.arrivedCount
	if c.linkSilence.addInterval(isSilent) >= idleTimeout && isSilent {
		return fmt.Errorf("no byte has arrived for %s: %w", idleTimeout, os.ErrDeadlineExceeded)
	}
	return nil
}
