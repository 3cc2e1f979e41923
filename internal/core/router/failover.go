package router

import (
	"errors"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/base/orderstat"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// An echo is late after the round trip plus lateMargin. It is slow after the round trip plus slowMargin, which covers the
	// replica's delay of an echo without a reply, or the gateway's wait for a quorum. After slowEchoCount
	// consecutive slow echoes, the channel compares them with probes.
	lateMargin    = 100 * time.Millisecond
	slowMargin    = 65 * time.Millisecond
	slowEchoCount = 4
	// maxUnconfirmedRoundTrip keeps gateways that are slow from the start from setting their own timeout.
	maxUnconfirmedRoundTrip = 100 * time.Millisecond
	// A silent channel that awaits a reply asks for an echo after a delay that doubles from minPollDelay. No echo
	// counts behind a missing fragment, so this exposes a gateway that has passed one echo and dropped the reply.
	minPollDelay = 250 * time.Millisecond
	// A silent channel of a host with subscriptions asks for an echo once per hintPollInterval, which exposes a gateway
	// that delays only hints.
	hintPollInterval = time.Second
	// maxLostRouteCount gateways must end a channel's route, with no echo in between, before it is replaced.
	maxLostRouteCount = 2
)

// routeState is where an open channel travels, and how well.
type routeState struct {
	// current is nil from the loss of a route to the next attachment.
	current        *path
	lostRouteCount int

	// awaited is the record whose echo is awaited, unless its number is zero. latest is the last that needs an echo.
	awaited, latest sentRecord
	// silenceTime, unless it is zero, is since when an echo has been awaited, over all routes.
	silenceTime time.Time
	// receivedNumber is the highest of the replica's records.
	receivedNumber uint64
	// roundTrip is the shortest through any gateway, and sampledCount the number of gateways that have answered a probe.
	roundTrip    time.Duration
	sampledCount int
	// nextProbeTime is the earliest at which compareGateways sends another probe.
	nextProbeTime time.Time
	// slowCount counts the consecutive slow echoes, and lastDelay is that of the latest echo.
	slowCount int
	lastDelay time.Duration

	// arrivalTime is that of the last echo or new fragment, or of the first write since that needs no echo.
	arrivalTime      time.Time
	hasUnechoedWrite bool
	pollDelay        time.Duration
	transferState
}

type sentRecord struct {
	number   uint64
	sendTime time.Time
	// flightBytes were not acknowledged at sendTime.
	flightBytes int
}

func (c *memberChannel) resetRoute(p *path, roundTrip time.Duration) {
	c.routeState = routeState{current: p, roundTrip: roundTrip, arrivalTime: c.router.now, pollDelay: minPollDelay}
	c.windowBytes = initialWindowBytes
	for _, other := range c.paths {
		other.isTried, other.hasMissedEcho, other.probeState = false, false, probeState{}
	}
}

func (c *memberChannel) attachRoute(p *path) {
	if previous := c.current; previous != nil {
		if previous.gateway.useTime = c.router.now; !c.stream.HasSession() {
			previous.address = 0 // The replica would end the channel if this route closed before the attachment arrived.
		}
		previous.closeRoute()
	}
	c.openRoute(p)
	c.forgetProbes()
	c.current, c.awaited, c.slowCount, c.windowBytes = p, sentRecord{}, 0, min(c.windowBytes, initialWindowBytes)
	c.slowWindowCount = 0
	c.stream.Rewind()
	c.requestEcho()
	c.router.scheduleDeadline(c.router.now) // The next TakeEffects repeats the fragments.
}

func (c *memberChannel) requestEcho() {
	c.stream.SendEmptyRecord(c.current.gateway.getSink(), c.current.address, channel.FlagAttach)
	c.awaitEcho()
}

func (c *memberChannel) awaitEcho() {
	c.latest = sentRecord{number: c.stream.GetLastSentNumber(), sendTime: c.router.now, flightBytes: c.stream.GetSentBytes()}
	if c.awaited.number == 0 || c.awaited.sendTime.Equal(c.latest.sendTime) {
		c.awaited = c.latest
	}
	if c.silenceTime.IsZero() {
		c.silenceTime = c.router.now
	}
}

func (c *memberChannel) applyEcho() {
	now, echo := c.router.now, c.stream.GetEcho()
	if c.awaited.number == 0 || echo < c.awaited.number || c.current == nil {
		return
	}
	delay := now.Sub(c.awaited.sendTime)
	if delay < c.roundTrip {
		c.roundTrip = delay
		c.router.updateQuorumRoundTrip()
	}
	if c.slowCount++; delay < c.getRoundTrip()+slowMargin || c.isBehindTransfer() {
		c.slowCount = 0
	}
	if c.isOnTime(c.awaited.sendTime) {
		c.budget.RefundCost(probeCost)
		c.probeBudget.RefundCost(probeCost)
	}
	c.adjustWindow(delay)
	if c.awaited, c.lostRouteCount, c.arrivalTime = (sentRecord{}), 0, now; echo < c.latest.number {
		c.awaited = c.latest
	}
	c.silenceTime = c.awaited.sendTime
	for _, p := range c.paths {
		p.isTried, p.hasMissedEcho = false, false
	}
	consistentDelay := min(delay, c.lastDelay)
	c.lastDelay = delay
	for _, p := range c.paths {
		if c.isSlow() && p.probeRoundTrip != 0 && p != c.current && consistentDelay > c.getFailoverDelay(p) {
			c.failOver(p)
		}
	}
	if c.router.host.IsBound(now, c.member) {
		c.forgetProbes()
	}
}

func (c *memberChannel) isSlow() bool { return c.slowCount >= slowEchoCount }

// getRoundTrip returns the delay of an echo without queues. It
// trusts a long round trip once a correct gateway has measured it.
func (c *memberChannel) getRoundTrip() time.Duration {
	if c.roundTrip > maxUnconfirmedRoundTrip && c.sampledCount+1 < c.router.getSufficientWidth() {
		return maxUnconfirmedRoundTrip
	}
	return c.roundTrip + c.getHoldAllowance()
}

// updateQuorumRoundTrip finds the q-th shortest round trip of the open channels, which is zero without q of them.
func (r *Router) updateQuorumRoundTrip() {
	var buffer [wire.MaxMemberCount]time.Duration
	roundTrips := buffer[:0]
	for _, c := range r.channels {
		if c.state == open {
			roundTrips = append(roundTrips, c.roundTrip)
		}
	}
	r.quorumRoundTrip = 0
	if spareCount := len(roundTrips) - r.host.GetMembers().GetQuorumSize(); spareCount >= 0 {
		r.quorumRoundTrip = min(orderstat.SelectKthHighest(roundTrips, spareCount+1), maxUnconfirmedRoundTrip)
	}
}

// handleLostRoute takes a gateway's unauthenticated report that a route has ended.
func (c *memberChannel) handleLostRoute(p *path, cause error) {
	r, wasUsed, isRefused := c.router, p == c.current || p.handshake != nil, errors.Is(cause, errRouteClosed)
	c.refundQuickHandshake(p)
	p.address = 0
	if p.closeRoute(); !wasUsed {
		if isRefused && p.probeNumber != 0 {
			p.probeNumber, p.refusedProbeCount, p.hasFreeProbe = 0, p.refusedProbeCount+1, c.isOnTime(p.probeTime)
		}
		return
	}
	p.markTried()
	if c.err = cause; isRefused {
		r.penalizePath(p)
	} else {
		p.penaltyEndTime = getLaterTime(p.penaltyEndTime, r.drawTime(disconnectionPenalty))
	}
	if p == c.current {
		if isRefused || errors.Is(cause, errUnreachable) { // The member has stopped or restarted, which is no overload.
			c.refillBudget()
		}
		if c.current = nil; isRefused {
			c.lostRouteCount++
		}
	}
}

// scheduleHintPoll counts from the channel that has been silent longest, so that all share one packet.
// In a large fleet it omits the poll while q channels are in use: f+1 correct members' hints then arrive.
func (r *Router) scheduleHintPoll() {
	if r.isHintPollDue = false; r.hostCount > 0 && r.hasQuorumOfActiveChannels() {
		return
	}
	r.isHintPollDue = r.host.HasSubscriptions() && slices.ContainsFunc(r.channels, func(c *memberChannel) bool {
		isSilent := c.state == open && c.current != nil && c.awaited.number == 0
		return isSilent && r.isDue(c.getHintPollTime())
	})
}

// hasQuorumOfActiveChannels schedules the time at which the result can change.
func (r *Router) hasQuorumOfActiveChannels() bool {
	activeCount := 0
	for _, c := range r.channels {
		if c.current != nil && r.host.HasSubscriptions() && !r.isDue(c.getHintPollTime()) {
			activeCount++
		}
	}
	return activeCount >= r.host.GetMembers().GetQuorumSize()
}

func (c *memberChannel) getHintPollTime() time.Time {
	return c.arrivalTime.Add(quorum.AlignPollDelay(c.arrivalTime, hintPollInterval))
}

func (c *memberChannel) advanceRoute() {
	r := c.router
	if c.current == nil {
		c.replaceRoute()
		return
	}
	wasFailing := c.isFailing
	if c.isFailing = false; !r.hasDemand {
		return
	}
	if c.awaited.number == 0 && r.host.AwaitsReply(c.member) && r.isDue(c.arrivalTime.Add(c.pollDelay)) {
		c.pollDelay *= 2
		c.requestEcho()
	}
	if c.awaited.number == 0 && r.isHintPollDue && r.now.Sub(c.arrivalTime) > hintPollInterval/2 {
		c.stream.SendIdlePoll(c.current.gateway.getSink(), c.current.address)
		c.awaitEcho()
	}
	if c.awaited.number != 0 {
		c.current.gateway.awaitReply(r.now)
	}
	isLate := c.awaited.number != 0 && r.isDue(c.awaited.sendTime.Add(c.getRoundTrip()+lateMargin+c.getTransferDelay()))
	// A gateway with a stolen channel key can end the handshake itself and send echoes, but it cannot bind (K6).
	c.isFailing = isLate || (!r.host.IsBound(r.now, c.member) && r.isStalled())
	if c.isFailing && !wasFailing && r.isQuorumHealthy {
		r.scheduleDeadline(r.now) // The next TakeEffects counts this channel.
	}
	needsProbes := c.isFailing || (c.isSlow() && c.awaited.number != 0) || c.isTransferStalled() || c.isUploadSlow()
	if needsProbes && !c.isDispensable() {
		c.compareGateways(isLate)
	}
}

func (c *memberChannel) replaceRoute() {
	if c.lostRouteCount >= maxLostRouteCount {
		c.abandon(c.err)
		return
	}
	if !c.hasBudget() {
		return
	}
	switch p, dialTime := c.choosePath(); {
	case p != nil:
		c.chargeAttachment()
		c.attachRoute(p)
	case dialTime.IsZero():
		c.abandon(c.err)
	default:
		c.isFailing = c.router.isDue(dialTime.Add(parallelDialDelay))
	}
}
