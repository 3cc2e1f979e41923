package stripe

import (
	"crypto/rand"
	"sync"
	"sync/atomic"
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
	roundTrip atomic.Int64
	replied   chan struct{}

	mutex    sync.Mutex
	nonce    probeNonce
	sendTime time.Time // Zero if no probe is outstanding.
}

func newProber() *prober { return &prober{replied: make(chan struct{}, 1)} }

func (p *prober) getRoundTrip() time.Duration { return time.Duration(p.roundTrip.Load()) }

// buildProbe returns a control frame, which replaces the outstanding probe.
func (p *prober) buildProbe(now time.Time) []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, _ = rand.Read(p.nonce[:]) // It never fails.
	p.sendTime = now
	return append([]byte{controlProbe}, p.nonce[:]...)
}

func (p *prober) recordReply(nonce probeNonce, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sendTime.IsZero() || nonce != p.nonce {
		return
	}
	if sample := max(1, now.Sub(p.sendTime)); p.getRoundTrip() == 0 || sample < p.getRoundTrip() {
		p.roundTrip.Store(int64(sample))
	}
	p.sendTime = time.Time{}
	select {
	case p.replied <- struct{}{}:
	default:
	}
}

// runProbes measures the round trip until the link ends, and lets the dialer add stripes if it is long. A busy process
// also delays a probe, so one reply decides only if the kernel's measurement agrees. Behind a TCP proxy it does not.
func (l *Link) runProbes() {
	isKernelRoundTripLong := newSocketMonitor(l.base).readMinRoundTrip() > maxLocalRoundTrip
	// The first wait lets the other end upgrade its connection, which until then skips probes.
	for replyCount, interval := 0, initialProbeInterval; l.sleepFor(interval); {
		_ = l.base.SendControl(l.prober.buildProbe(time.Now())) // A failure is a timeout.
		select {
		case <-l.prober.replied:
			replyCount++
		case <-time.After(probeTimeout):
		case <-l.ctx.Done():
		}
		isReliable := isKernelRoundTripLong || replyCount >= initialProbeCount
		if l.dial != nil && isReliable && l.GetRoundTrip() > maxLocalRoundTrip {
			l.startAdapting()
		}
		if replyCount >= initialProbeCount {
			interval = probeInterval
		}
	}
}
