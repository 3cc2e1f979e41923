package router

import (
	"slices"
	"time"
)

const (
	// The probes of one channel through one gateway are at intervals that double within these bounds.
	minProbeInterval = 250 * time.Millisecond
	maxProbeInterval = 2 * time.Second
	// A failing channel is replaced once a gateway has refused maxRefusedProbeCount probes. Without a session it takes
	// one more, because a probe can overtake the end of the handshake.
	maxRefusedProbeCount = 2
	// A channel moves to a gateway that has failed it only after penalizedTimeoutFactor timeouts, so that two gateways
	// that pass only probes cannot keep it between them.
	penalizedTimeoutFactor = 8
	// An active host looks at its preferred and standby gateways once per sampleInterval.
	sampleInterval = time.Second
)

// probeState is what a channel's probes have measured on one path.
type probeState struct {
	// probeNumber is that of the probe sent at probeTime, until it is answered.
	probeNumber   uint64
	probeTime     time.Time
	probeInterval time.Duration
	// probeRoundTrip, unless it is zero, is that of the probe sent at answeredProbeTime. Among the answered probes that
	// followed the awaited record, that one has the earliest failover time.
	probeRoundTrip    time.Duration
	answeredProbeTime time.Time
	recentProbes      probeHistory
	refusedProbeCount int
	// hasFreeProbe exempts the next probe from the budget, because the last was answered or refused on time.
	hasFreeProbe bool
	// sampledDial is the latest connection on which a probe was answered.
	sampledDial *Dial
}

func (c *memberChannel) forgetProbes() {
	for _, p := range c.paths {
		p.probeRoundTrip, p.recentProbes, p.refusedProbeCount = 0, probeHistory{}, 0
	}
}

// getNextProbeTime waits longest behind an unanswered probe, which is more likely queued than lost.
func (p *path) getNextProbeTime() time.Time {
	if p.probeNumber != 0 {
		return p.probeTime.Add(maxProbeInterval)
	}
	return p.probeTime.Add(p.probeInterval)
}

func (c *memberChannel) sendProbe(p *path) {
	r := c.router
	if p.address == 0 {
		c.openRoute(p)
	}
	if r.now.Sub(p.getNextProbeTime()) > maxProbeInterval {
		p.probeInterval = 0
	}
	if !p.hasFreeProbe && !r.hasRunningTransfer() {
		c.probeBudget.ChargeCost(r.now, probeCost)
	}
	if p.hasFreeProbe = false; p.probeNumber != 0 && r.hasRunningTransfer() { // Otherwise only fast probes would count.
		p.recentProbes.addRoundTrip(r.now.Sub(p.probeTime))
	}
	r.statistics.ProbeCount++
	p.gateway.awaitReply(r.now)
	c.stream.SendProbe(p.gateway.getSink(), p.address, 0)
	p.probeNumber, p.probeTime = c.stream.GetLastSentNumber(), r.now
	p.probeInterval = min(max(2*p.probeInterval, minProbeInterval), maxProbeInterval)
}

// compareGateways probes the candidates of a failing or slow channel, and moves it if a probe overtakes the awaited echo.
// A slow replica, link or host delays the probes too, and so causes no failover.
func (c *memberChannel) compareGateways(isLate bool) {
	r := c.router
	var reachable []*path
	for _, p := range c.listCandidates() {
		if p.gateway.failureCount == 0 || c.hasBudget() { // The search bounds the first dials.
			r.connectGateway(p.gateway)
		}
		isCandidate := p != c.current || isLate && c.shouldProbeOwnRoute()
		if !isCandidate || !p.gateway.canReach(c.member) {
			continue
		}
		if p.refusedProbeCount > maxRefusedProbeCount || (p.refusedProbeCount == maxRefusedProbeCount && c.stream.HasSession()) {
			r.penalizePath(c.current)
			c.abandon(errRouteClosed)
			return
		}
		if isLate && c.hasOvertakenEcho(p) {
			c.current.hasMissedEcho = true
			c.failOver(c.chooseFailoverTarget(p))
			return
		}
		if c.isUploadSlow() && c.moveSlowUpload(p) {
			return
		}
		reachable = append(reachable, p)
	}
	slices.SortStableFunc(reachable, func(a, b *path) int { return a.getTurnTime().Compare(b.getTurnTime()) })
	for _, p := range reachable {
		c.sendProbeIfDue(p)
	}
}

// chooseFailoverTarget takes the path whose probe has overtaken the awaited echo. If that has missed an echo too, it
// prefers any other with an answered probe, because penalties do not tell the gateways apart once all have one.
func (c *memberChannel) chooseFailoverTarget(overtaking *path) *path {
	if !overtaking.hasMissedEcho {
		return overtaking
	}
	for _, p := range c.listCandidates() {
		if !p.hasMissedEcho && p.gateway.canReach(c.member) && p.hasAnswerSince(c.awaited.sendTime) {
			return p
		}
	}
	return overtaking
}

// shouldProbeOwnRoute reports a channel without another gateway. A probe that overtakes the awaited echo shows that its
// gateway has lost a packet, and the channel is then attached there again. Probes also overtake long messages.
func (c *memberChannel) shouldProbeOwnRoute() bool {
	r := c.router
	hasAlternative := slices.ContainsFunc(r.gateways, func(g *gateway) bool {
		return g.canReach(c.member) && !c.isRoutedThrough(g)
	})
	return !hasAlternative && !c.isTransferring() && r.isDue(c.awaited.sendTime.Add(progressTimeout))
}

// getTurnTime orders the paths whose last probe was late behind the others. They take turns once the budget is spent.
func (p *path) getTurnTime() time.Time {
	if p.hasFreeProbe {
		return time.Time{}
	}
	return p.probeTime
}

// sendProbeIfDue spaces a channel's probes, because a burst through all gateways would make further echoes late.
func (c *memberChannel) sendProbeIfDue(p *path) {
	r := c.router
	if !r.isDue(getLaterTime(p.getNextProbeTime(), c.nextProbeTime)) {
		return
	}
	if p.hasFreeProbe || r.hasRunningTransfer() || r.isDue(c.getProbeBudgetTime()) {
		c.nextProbeTime = r.now.Add(fastSearchInterval)
		c.sendProbe(p)
		r.scheduleDeadline(p.getNextProbeTime())
	}
}

// getFailoverDelay returns the delay of an echo beyond which the path of an answered probe counts as faster. Queues
// fluctuate, so the probe's time beyond the shortest round trip counts twice, and twice more for each recent failover.
func (c *memberChannel) getFailoverDelay(p *path) time.Duration {
	now, queueDelay := c.router.now, p.probeRoundTrip-c.roundTrip
	delay := p.probeRoundTrip + c.getHoldAllowance() + queueDelay + slowMargin
	for _, other := range c.paths {
		if other.hasFailed(now) {
			delay += 2 * queueDelay
		}
	}
	if p.hasFailed(now) {
		delay *= penalizedTimeoutFactor
	}
	return delay
}

// getFailoverTime returns when the answered probe of p has overtaken the awaited echo. It counts from the probe,
// because a replica that resumes answers a late probe at once.
func (c *memberChannel) getFailoverTime(p *path) time.Time {
	return getLaterTime(p.answeredProbeTime.Add(c.getFailoverDelay(p)), c.getWaitStartTime().Add(c.getSaturationDelay(p)))
}

func (c *memberChannel) hasOvertakenEcho(p *path) bool {
	return p.hasAnswerSince(c.awaited.sendTime) && c.router.isDue(c.getFailoverTime(p))
}

func (p *path) hasAnswerSince(sendTime time.Time) bool {
	return p.probeRoundTrip != 0 && !p.answeredProbeTime.Before(sendTime)
}

// failOver also ends the backoff of the probes, since p may be Byzantine too. In a large fleet it does not, because the
// queues of an overload cause failovers too.
func (c *memberChannel) failOver(p *path) {
	r := c.router
	r.statistics.FailoverCount++
	if c.stream.HasPartialMessage() {
		c.extraTransferDelay += maxTransferDelay
	}
	r.penalizePath(c.current)
	if c.attachRoute(p); r.hostCount > 0 {
		return
	}
	for _, other := range c.paths {
		other.probeInterval = 0
	}
}

func (c *memberChannel) handleProbeReply(p *path, echo uint64) {
	r := c.router
	if echo != p.probeNumber || p.address == 0 {
		return
	}
	if p.sampledDial == nil && p != c.current {
		c.sampledCount++
	}
	roundTrip := max(1, r.now.Sub(p.probeTime))
	p.probeNumber, p.refusedProbeCount, p.sampledDial, c.roundTrip = 0, 0, p.gateway.dial, min(c.roundTrip, roundTrip)
	p.recentProbes.addRoundTrip(roundTrip)
	previous := *p
	p.probeRoundTrip, p.answeredProbeTime = roundTrip, p.probeTime
	if previous.hasAnswerSince(c.awaited.sendTime) && c.getFailoverTime(&previous).Before(c.getFailoverTime(p)) {
		p.probeState = previous.probeState
	}
	p.hasFreeProbe = c.isOnTime(p.probeTime)
	isFast := roundTrip < c.roundTrip+slowMargin
	if isFast && c.getSaturationDelay(p) > 0 { // The next probes may show that the queue is gone.
		p.probeInterval = minProbeInterval
	}
	if isFast && !c.isFailing && c.shouldReturnTo(p) {
		c.attachRoute(p)
	}
}

// shouldReturnTo reports a home gateway without a penalty that precedes the channel's. After a failover the
// channel stays where it works, because it may have passed over a Byzantine standby.
func (c *memberChannel) shouldReturnTo(p *path) bool {
	now := c.router.now
	if c.current == nil || p.hasPenalty(now) || slices.ContainsFunc(c.paths, func(other *path) bool { return other.hasFailed(now) }) {
		return false
	}
	for _, g := range c.router.listHomeGateways() {
		if g == c.current.gateway || g == p.gateway {
			return g != c.current.gateway
		}
	}
	return false
}

// sampleHomeGateways keeps the home gateways connected. Each channel probes each of their connections once, which
// authenticates the host there and exposes a preferred gateway that is slow from the start, and again before it
// returns. It sets no timer, so an idle host and a short command do none of this.
func (r *Router) sampleHomeGateways() {
	if r.now.Before(r.sampleTime) {
		return
	}
	r.orderGateways()
	r.sampleTime = r.now.Add(sampleInterval)
	for _, c := range r.channels {
		if c.state != open || !c.stream.HasSession() || r.now.Sub(c.openTime) < sampleInterval {
			continue
		}
		for _, g := range r.listHomeGateways() {
			if r.now.Sub(g.dialTime) >= sampleInterval {
				r.connectGateway(g)
			}
		}
		if p := c.findPathToSample(); p != nil && !r.now.Before(c.getProbeBudgetTime()) {
			c.sendProbe(p)
		}
	}
}

// findPathToSample returns the path that has waited longest for a due sample, or nil.
func (c *memberChannel) findPathToSample() (oldest *path) {
	for _, g := range c.router.gateways {
		isNeeded := c.router.isInUse(g) || c.router.now.Sub(g.useTime) < sampleInterval
		if !isNeeded || !g.canReach(c.member) || c.isRoutedThrough(g) {
			continue
		}
		p := c.getPath(g)
		isDue := !c.router.now.Before(p.getNextProbeTime()) && (p.sampledDial != g.dial || c.shouldReturnTo(p))
		if isDue && (oldest == nil || p.probeTime.Before(oldest.probeTime)) {
			oldest = p
		}
	}
	return oldest
}
