package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/consensus"
)

const (
	// A member's live traffic is queueing if its round trip exceeds the least one by maxQueueDelay and by half.
	maxQueueDelay = 20 * time.Millisecond
	// The rate changes once per round trip plus linkControlInterval, in which three more statuses arrive.
	linkControlInterval = 150 * time.Millisecond
	// guaranteedLinkShare is the part of the peak delivery rate below which the limit never falls.
	guaranteedLinkShare = 0.25
	// maxPacingDelay bounds the pause after one request, because small responses underestimate the peak rate.
	maxPacingDelay = time.Second
	// A sample of the delivery rate spans minRateSampleDuration and four latencies, because responses arrive in bursts.
	minRateSampleDuration = 250 * time.Millisecond
)

// linkPacer limits the rate of all requests together, so that their responses do not delay votes, proposals and
// clients on this replica's downlink (C8). Rates are in bytes per second.
type linkPacer struct {
	// rateLimit is 0 while no live traffic queues.
	rateLimit float64
	// peakRate is the highest delivery rate since the replica last had no lag.
	peakRate float64
	// sampleBytes have arrived since the previous sample of the rate, for requests sent from sampleStartTime on.
	sampleBytes     int
	sampleStartTime time.Time
	// nextSendTime follows from the request for chargedBytes that was sent at chargeTime.
	chargedBytes             int
	chargeTime, nextSendTime time.Time
	controlTime              time.Time
}

func (p *linkPacer) recordResponse(byteCount int, sendTime, now time.Time) {
	// A range ends with its epoch, so it can be far shorter than its request.
	if chargedEnd := p.nextSendTime; sendTime.Equal(p.chargeTime) && byteCount < p.chargedBytes/2 {
		if p.chargeRequest(byteCount, sendTime); p.nextSendTime.After(chargedEnd) { // The limit may have fallen.
			p.nextSendTime = chargedEnd
		}
	}
	// The longer samples include the pacer's own pauses, which would sustain each other.
	p.peakRate = max(p.peakRate, float64(byteCount)/max(now.Sub(sendTime), maxQueueDelay).Seconds())
	if p.sampleBytes == 0 || sendTime.Before(p.sampleStartTime) {
		p.sampleStartTime = sendTime
	}
	p.sampleBytes += byteCount
	if duration := now.Sub(p.sampleStartTime); duration >= max(minRateSampleDuration, 4*now.Sub(sendTime)) {
		p.peakRate, p.sampleBytes = max(p.peakRate, float64(p.sampleBytes)/duration.Seconds()), 0
	}
}

// adjustRate halves the limit if isQueueing, and otherwise raises it by a quarter.
func (p *linkPacer) adjustRate(isQueueing bool) {
	// Short ranges and the pauses between them keep peakRate far below the link's rate, and would sustain each other.
	linkRate := max(p.peakRate, consensus.MinTransferRate)
	if isQueueing {
		p.rateLimit = max(cmp.Or(p.rateLimit, linkRate)/2, guaranteedLinkShare*linkRate)
		return
	}
	p.rateLimit *= 1.25
	if p.rateLimit > 2*linkRate {
		p.rateLimit = 0
	}
}

func (p *linkPacer) chargeRequest(expectedBytes int, now time.Time) {
	if p.rateLimit > 0 {
		p.chargeTime, p.chargedBytes = now, expectedBytes
		p.nextSendTime = now.Add(min(time.Duration(float64(expectedBytes)/p.rateLimit*float64(time.Second)), maxPacingDelay))
	}
}

func (f *Fetcher) controlLinkRate() {
	if f.Clock.Now.Sub(f.link.controlTime) >= linkControlInterval+f.Core.GetMinRoundTrip() {
		f.link.controlTime = f.Clock.Now
		f.link.adjustRate(f.isLiveTrafficQueueing())
	}
}

// isLiveTrafficQueueing reports a delay of the statuses of f+1 members, or of those that follow the proposals.
func (f *Fetcher) isLiveTrafficQueueing() bool {
	delayedCount := 0
	for member, status := range f.Core.GetCountedStatuses() {
		roundTrip, minRoundTrip := slices.Min(f.sources[member].roundTrips[:]), f.Core.GetPeerMinRoundTrip(member)
		isJitter := roundTrip <= f.sources[member].jitterBound
		if status == nil || isJitter || roundTrip-minRoundTrip <= max(maxQueueDelay, minRoundTrip/2) {
			continue
		}
		if member == f.getPrimary() {
			return true
		}
		delayedCount++
	}
	return delayedCount >= f.getWeakQuorumSize()
}
