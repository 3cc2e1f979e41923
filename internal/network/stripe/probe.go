package stripe

import (
	"crypto/rand"
	"time"
)

const (
	nonceBytes = 8
	// The first initialProbeCount probes are initialProbeInterval apart, and later ones probeInterval.
	initialProbeCount    = 20
	initialProbeInterval = 100 * time.Millisecond
	probeInterval        = 5 * time.Second
	probeTimeout         = 2 * time.Second
)

// probeNonce is random, so the other end cannot reply before the probe has arrived.
type probeNonce [nonceBytes]byte

// prober measures the minimum round trip, with one outstanding probe.
type prober struct {
	// maxLocalProbeTime is maxLocalRoundTrip plus the time for which the drivers may delay a probe and its reply.
	maxLocalProbeTime     time.Duration
	isKernelRoundTripLong bool

	roundTrip  time.Duration
	replyCount int
	nonce      probeNonce
	sendTime   time.Time // Zero if no probe is outstanding.
	probeTime  time.Time // When the next probe is due. Zero before start.
}

// start may be repeated. The first wait lets the other end upgrade its connection, which until then skips probes.
func (p *prober) start(now time.Time) {
	if p.probeTime.IsZero() {
		p.probeTime = now.Add(initialProbeInterval)
	}
}

func (p *prober) getInterval() time.Duration {
	if p.replyCount < initialProbeCount {
		return initialProbeInterval
	}
	return probeInterval
}

// buildProbe returns a control frame, which replaces the outstanding probe.
func (p *prober) buildProbe(now time.Time) []byte {
	_, _ = rand.Read(p.nonce[:]) // It never fails.
	p.sendTime, p.probeTime = now, now.Add(probeTimeout+p.getInterval())
	return append([]byte{controlProbe}, p.nonce[:]...)
}

func (p *prober) recordReply(nonce probeNonce, now time.Time) {
	if p.sendTime.IsZero() || nonce != p.nonce {
		return
	}
	if sample := max(1, now.Sub(p.sendTime)); p.roundTrip == 0 || sample < p.roundTrip {
		p.roundTrip = sample
	}
	p.replyCount++
	p.sendTime, p.probeTime = time.Time{}, now.Add(p.getInterval())
}

// isPathLong reports whether the link needs stripes. A busy process also delays a probe, so one reply decides only if
// the kernel's measurement agrees. Behind a TCP proxy it does not.
func (p *prober) isPathLong() bool {
	if p.isKernelRoundTripLong {
		return p.roundTrip > maxLocalRoundTrip
	}
	return p.replyCount >= initialProbeCount && p.roundTrip > p.maxLocalProbeTime
}
