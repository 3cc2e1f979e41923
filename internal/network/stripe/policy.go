package stripe

import (
	"math"
	"time"
)

const (
	// maxLocalRoundTrip is the longest round trip at which a retransmission is cheaper than stripes.
	maxLocalRoundTrip = 2500 * time.Microsecond

	minStripeCount = 8
	// MaxStripeCount bounds the connections of a link beside its base connection.
	MaxStripeCount = 64
	// minSegmentSpacing is the least intended time between two segments on one stripe.
	minSegmentSpacing = 20 * time.Millisecond
	// segmentsPerRoundTrip is the intended load of one stripe. It fits TCP's congestion window at a loss of 2%.
	segmentsPerRoundTrip = 4
	// maxSegmentsPerSecond, about 2 Gbit/s, bounds the CPU time that the other end can consume with small segments.
	maxSegmentsPerSecond = 200_000

	// groupDuration is the longest time from a data segment to its parity, which is the delay that a loss causes.
	groupDuration = 12 * time.Millisecond
	// maxGroupFailureProbability is the accepted probability that a group has more late segments than parity.
	maxGroupFailureProbability = 2.5e-4
	// minLateFraction corresponds to a loss of 0.1%, so a link is protected before it has observed a loss.
	minLateFraction = 0.004
	// lateFractionDecay is the weight that the earlier counts keep at each feedback frame.
	lateFractionDecay = 0.9
	// priorSegmentCount keeps one late segment of a nearly idle link from dominating the estimate.
	priorSegmentCount = 100
)

// computeStripeTarget returns the stripe count for a sender that has sent segmentCount segments in interval. The count
// follows the achieved rate, not the backlog, so a congested path does not get ever more connections.
func computeStripeTarget(segmentCount uint64, interval, roundTrip time.Duration) int {
	spacing := max(minSegmentSpacing, roundTrip/segmentsPerRoundTrip)
	target := math.Ceil(float64(segmentCount) * float64(spacing) / float64(interval))
	return int(min(max(target, minStripeCount), MaxStripeCount))
}

// computePayloadBytes returns the payload of a full segment. packetBytes is the TCP payload of a packet, or zero.
func computePayloadBytes(packetBytes int) int {
	return min(max(packetBytes-segmentOverheadBytes, defaultPayloadBytes), maxPayloadBytes)
}

// computeLateThreshold returns a delay that is above scheduling jitter, and below that of a retransmission.
func computeLateThreshold(roundTrip time.Duration) time.Duration {
	return max(groupDuration/2, roundTrip/8)
}

// computeParityCount returns the least parity that meets maxGroupFailureProbability if each segment is late with the
// probability lateFraction. Its upper bound keeps parity from amplifying a loss that congestion causes.
func computeParityCount(dataCount int, lateFraction float64) int {
	limit := min(maxParityCount, 2+dataCount/3)
	parityCount := 1
	for parityCount < limit && computeBinomialTail(dataCount+parityCount, parityCount, lateFraction) > maxGroupFailureProbability {
		parityCount++
	}
	return parityCount
}

// computeBinomialTail returns the probability of more than maxEventCount events in trialCount trials.
func computeBinomialTail(trialCount, maxEventCount int, probability float64) float64 {
	tail, term := 1.0, math.Pow(1-probability, float64(trialCount))
	for eventCount := range maxEventCount + 1 {
		tail -= term
		term *= float64(trialCount-eventCount) / float64(eventCount+1) * probability / (1 - probability)
	}
	return tail
}

// lateEstimator averages the feedback of the last few seconds.
type lateEstimator struct{ arrivedCount, lateCount float64 }

func (e *lateEstimator) addFeedback(arrivedCount, lateCount uint32) {
	e.arrivedCount = e.arrivedCount*lateFractionDecay + float64(arrivedCount)
	e.lateCount = e.lateCount*lateFractionDecay + float64(lateCount)
}

// getLateFraction returns a value from minLateFraction to 0.5, whatever the feedback was.
func (e *lateEstimator) getLateFraction() float64 {
	return min(max(e.lateCount/(e.arrivedCount+priorSegmentCount), minLateFraction), 0.5)
}
