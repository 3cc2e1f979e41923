package router

import (
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/channel"
)

const (
	// A channel avoids a gateway that has delayed it for a penalty that grows by penaltyFactor with each failure. The
	// penalties are jittered, so the channels return at different times and a quorum hides each trial.
	minPenalty    = 30 * time.Second
	maxPenalty    = 30 * time.Minute
	penaltyFactor = 4
	// disconnectionPenalty follows the end of a connection or a link, which a host notices without a timeout.
	disconnectionPenalty = 5 * time.Second
)

// path is the state of one member's channel at one gateway.
type path struct {
	gateway *gateway
	// address is that of the route, or zero. The route carries the channel, its probes, or handshake.
	address   uint64
	handshake *Handshake
	// isTried reports a handshake since the Host's dial, or an attachment since the last echo.
	isTried bool
	// isRegained reports a new link or connection since isTried was set. regainTime is when that last cleared isTried.
	isRegained bool
	regainTime time.Time
	// hasMissedEcho reports that the channel has left this path for a late echo, and has had no echo since.
	hasMissedEcho bool

	penalty        time.Duration
	penaltyEndTime time.Time
	probeState
}

func (p *path) markTried() { p.isTried, p.isRegained = true, false }

func (p *path) hasPenalty(now time.Time) bool { return now.Before(p.penaltyEndTime) }

// hasFailed reports a penalty for more than a disconnection.
func (p *path) hasFailed(now time.Time) bool { return p.penalty > 0 && p.hasPenalty(now) }

// findPath returns nil if the channel has never considered the gateway.
func (c *memberChannel) findPath(g *gateway) *path {
	for _, p := range c.paths {
		if p.gateway == g {
			return p
		}
	}
	return nil
}

func (c *memberChannel) getPath(g *gateway) *path {
	p := c.findPath(g)
	if p == nil {
		p = &path{gateway: g}
		c.paths = append(c.paths, p)
	}
	return p
}

func (c *memberChannel) isRoutedThrough(g *gateway) bool {
	return c.current != nil && c.current.gateway == g
}

// openRoute selects a new address, whose first packet replaces the previous route at the gateway.
func (c *memberChannel) openRoute(p *path) {
	p.gateway.lastSerial++
	p.address = channel.BuildHostAddress(p.gateway.lastSerial, c.member)
}

// closeRoute also aborts the route's handshake.
func (p *path) closeRoute() {
	if p.handshake != nil {
		p.handshake.pipe.Abort()
	}
	if p.address != 0 {
		p.gateway.getSink().QueuePacket(channel.Packet{Kind: channel.ClosePacket, Address: p.address})
	}
	p.address, p.handshake, p.probeRoundTrip = 0, nil, 0
}

func (r *Router) penalizePath(p *path) {
	if r.now.Sub(p.penaltyEndTime) > p.penalty { // The gateway has worked for as long as it was avoided.
		p.penalty = 0
	}
	if !p.hasPenalty(r.now) {
		p.penalty *= penaltyFactor
	}
	p.penalty = min(max(p.penalty, minPenalty), maxPenalty)
	p.penaltyEndTime = r.drawTime(p.penalty)
}
