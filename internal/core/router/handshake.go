package router

import (
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
)

const (
	// A handshake may only be waiting in a busy replica's queue, so it continues beside the one that starts through the
	// next gateway after hedgeDelay.
	hedgeDelay = 750 * time.Millisecond
	// Once a gateway has reported a member unreachable, a channel waits at most unreachableDialTimeout for another's dial.
	unreachableDialTimeout = time.Second
)

// Handshake is one TLS handshake through a gateway. Its address identifies it.
type Handshake struct {
	clientcore.Dial
	path      *path
	pipe      channel.Pipe
	startTime time.Time
	// roundTrip is the time from the first bytes sent to the first received.
	sendTime  time.Time
	roundTrip time.Duration
}

// advanceHandshakes tries each candidate once, and fails the Host's dial when none is left.
func (c *memberChannel) advanceHandshakes() {
	r := c.router
	for _, p := range c.paths {
		if p.handshake != nil {
			p.gateway.awaitReply(r.now)
		}
	}
	hedgeTime, isRunning := c.getHedgeTime()
	if isRunning && (!r.hasDemand || !r.isDue(hedgeTime)) {
		return
	}
	if c.isDispensable() && (isRunning || !r.isDue(c.reopenTime)) {
		return
	}
	if c.isDispensable() && c.err != nil { // Its member is the likely cause, so another gateway would fare no better.
		c.fail(c.err)
		return
	}
	p, dialTime := c.choosePath()
	if p != nil && p.hasFailed(r.now) && !c.hasBudget() { // The penalties bound the other handshakes.
		c.isFailing = true
		return
	}
	if p != nil {
		c.chargeCost(handshakeCost)
		c.openRoute(p)
		p.markTried()
		p.handshake = &Handshake{Dial: c.dial, path: p, startTime: r.now}
		p.handshake.pipe = r.config.Driver.StartHandshake(p.handshake)
		c.isFailing = p.hasPenalty(r.now)
		r.scheduleDeadline(r.now.Add(hedgeDelay))
		return
	}
	c.isFailing = c.isFailing || r.isDue(dialTime.Add(parallelDialDelay))
	isUnreachable := slices.ContainsFunc(r.gateways, func(g *gateway) bool { return g.sink != nil && !g.canReach(c.member) })
	switch {
	case isRunning:
	case !dialTime.IsZero() && (!isUnreachable || !r.isDue(dialTime.Add(unreachableDialTimeout))):
	case c.err != nil:
		c.fail(c.err)
	case isUnreachable:
		c.fail(c.describeUnreachable())
	default:
		c.fail(fmt.Errorf("no gateway is reachable: %w", r.order[0].err))
	}
}

func (c *memberChannel) describeUnreachable() error {
	if embedded := c.router.gateways[c.router.config.GatewayCount+c.member]; embedded.isDown() {
		return fmt.Errorf("%w: %w", errUnreachable, embedded.err)
	}
	return errUnreachable
}

// getHedgeTime counts from the latest progress: the start of a handshake, its first reply, or the end of another channel's.
func (c *memberChannel) getHedgeTime() (hedgeTime time.Time, isRunning bool) {
	progressTime := c.router.firstOpenTime
	for _, p := range c.paths {
		if running := p.handshake; running != nil {
			isRunning = true
			progressTime = getLaterTime(progressTime, getLaterTime(running.startTime, running.sendTime.Add(running.roundTrip)))
		}
	}
	return progressTime.Add(hedgeDelay), isRunning
}

// SendHandshake sends bytes of a handshake, unless that was aborted.
func (r *Router) SendHandshake(now time.Time, handshake *Handshake, sent []byte) {
	p := handshake.path
	if p.handshake != handshake {
		return
	}
	if handshake.sendTime.IsZero() {
		handshake.sendTime = now
	}
	channel.QueueHandshake(p.gateway.getSink(), p.address, sent)
}

func (h *Handshake) deliverBytes(now time.Time, received []byte) {
	if h.roundTrip == 0 && !h.sendTime.IsZero() {
		h.roundTrip = now.Sub(h.sendTime)
	}
	h.pipe.Deliver(received)
}

// EndHandshake takes the exporter value of a handshake, or why it has failed.
func (r *Router) EndHandshake(now time.Time, handshake *Handshake, exporter channel.Exporter, err error) {
	c, p := r.channels[handshake.Member], handshake.path
	if r.now = now; p.handshake != handshake {
		return
	}
	if c.err = err; err != nil {
		c.refundQuickHandshake(p)
		if p.closeRoute(); !c.isDispensable() {
			r.penalizePath(p)
		}
		return
	}
	for _, other := range c.paths {
		if other == p {
			continue
		}
		if other.handshake != nil && other.handshake.startTime.Before(handshake.startTime) {
			r.penalizePath(other)
		}
		other.closeRoute()
	}
	if c.openTime.IsZero() {
		r.firstOpenTime = now
	}
	p.handshake, c.state, c.stream, c.openTime = nil, open, exporter.NewStream(channel.HostEnd), now
	c.recordHostCount(0)
	c.resetRoute(p, handshake.roundTrip)
	c.refillBudget()
	r.orderGateways()
	connection := clientcore.Connection{
		Sender: sender{channel: c, stream: c.stream}, Exporter: exporter, Members: c.dial.Members,
		RoundTrip: handshake.roundTrip, HandshakeDuration: now.Sub(handshake.startTime), Flow: c,
	}
	if err := r.host.HandleConnected(now, c.member, connection); err != nil {
		c.fail(err)
	}
}
