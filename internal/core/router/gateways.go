package router

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
)

const (
	minRedialDelay = 10 * time.Millisecond
	maxRedialDelay = 500 * time.Millisecond
	// maxSpareRedialDelay applies while another gateway is connected.
	maxSpareRedialDelay = 4 * time.Second
	// A connection that ends within minConnectionLifetime counts as a failed dial.
	minConnectionLifetime = time.Second
)

var (
	errUnused      = errors.New("the host no longer uses the gateway")
	errUnreachable = errors.New("the gateway has no connection to the replica")
)

// NoMember is the Member of a Dial of a configured gateway.
const NoMember = -1

// Dial is one connection to a gateway: the one that Member embeds, or the configured one at Index. Its address identifies it.
type Dial struct {
	Member, Index int
	Members       *membership.MemberList
	// IsNewHost reports that no channel has a session. A gateway queues such dials, which lead to handshakes.
	IsNewHost bool
	// Cancel, if the driver sets it in DialGateway, is called when the Router abandons the dial or the connection.
	Cancel func()
}

// gateway is the state of one gateway, over all its connections.
type gateway struct {
	// index is in Router.gateways.
	index int
	// dial is nil between connections, and sink until dial has succeeded.
	dial *Dial
	sink channel.Sink
	// reachable is what the gateway reports, and all members until it does.
	reachable   quorum.MemberSet
	lastSerial  uint64
	isUnflushed bool
	// useTime is when a channel last needed the gateway.
	useTime time.Time
	// transferTime is when a part of a long message last arrived or was sent.
	transferTime time.Time
	silenceState
	// wasSilent lasts from the end of a silent connection until a later one delivers a replica's packet.
	wasSilent bool

	dialTime, redialTime time.Time
	// failureCount counts the consecutive connections that failed or were short, the last with err.
	failureCount int
	err          error
}

func (g *gateway) canReach(member int) bool { return g.sink != nil && g.reachable.Has(member) }

func (g *gateway) isDown() bool { return g.sink == nil && g.failureCount > 0 }

// getSink returns the sink, which the next TakeEffects lists as unflushed.
func (g *gateway) getSink() channel.Sink {
	g.isUnflushed = true
	return g.sink
}

// connectGateway dials unless the gateway has a dial or is in its backoff.
func (r *Router) connectGateway(g *gateway) {
	if g.useTime = r.now; g.dial == nil && !r.now.Before(g.redialTime) {
		g.dial = &Dial{Member: max(NoMember, g.index-r.config.GatewayCount), Index: g.index, Members: r.host.GetMembers()}
		g.dial.IsNewHost, g.dialTime = !r.hasSession(), r.now
		r.config.Driver.DialGateway(g.dial)
	}
}

func (r *Router) hasSession() bool {
	return slices.ContainsFunc(r.channels, func(c *memberChannel) bool { return c.state == open && c.stream.HasSession() })
}

// HandleGatewayConnected returns false if the driver must close the connection.
func (r *Router) HandleGatewayConnected(now time.Time, dial *Dial, sink channel.Sink) bool {
	g := r.gateways[dial.Index]
	if r.now = now; g.dial == dial {
		g.sink, g.reachable = sink, ^quorum.MemberSet(0)
		r.allowNewAttempts(g, g.reachable)
		r.chargeConnection()
	}
	return g.dial == dial
}

// HandleGatewayEnded reports that a dial has failed or its connection has ended.
func (r *Router) HandleGatewayEnded(now time.Time, dial *Dial, cause error) {
	g := r.gateways[dial.Index]
	if r.now = now; g.dial != dial {
		return
	}
	if g.sink != nil && now.Sub(g.dialTime) > minConnectionLifetime {
		g.failureCount = 0
	}
	g.failureCount, g.err = g.failureCount+1, cause
	r.closeGateway(g, cause)
	maxDelay := maxRedialDelay
	if slices.ContainsFunc(r.gateways, func(other *gateway) bool { return other.sink != nil }) {
		maxDelay = maxSpareRedialDelay
	}
	g.redialTime = r.drawTime(min(minRedialDelay<<min(g.failureCount, 16), maxDelay))
}

func (r *Router) closeGateway(g *gateway, cause error) {
	if g.sink != nil {
		g.sink.Flush() // Closing records may wait.
		g.sink.Close()
	}
	if g.dial != nil && g.dial.Cancel != nil {
		g.dial.Cancel()
	}
	g.dial, g.sink, g.silenceState = nil, nil, silenceState{}
	r.endUnreachableRoutes(g, cause)
}

func (r *Router) endUnreachableRoutes(g *gateway, cause error) {
	for _, c := range r.channels {
		if p := c.findPath(g); p != nil && !g.canReach(c.member) {
			c.handleLostRoute(p, cause)
		}
	}
}

// allowNewAttempts takes the members that g reaches again, by a new link or connection. Their channels may otherwise
// wait for dials and handshakes of silent gateways. A Byzantine gateway gains one attempt per minConnectionLifetime.
func (r *Router) allowNewAttempts(g *gateway, regained quorum.MemberSet) {
	for _, c := range r.channels {
		if p := c.findPath(g); p != nil && regained.Has(c.member) {
			p.isRegained = true
		}
	}
}

// takeAttempt reports whether the channel may try p. It schedules an attempt that only the rate limit delays.
func (r *Router) takeAttempt(p *path) bool {
	if p.isTried && p.isRegained && r.isDue(p.regainTime.Add(minConnectionLifetime)) {
		p.isTried, p.regainTime = false, r.now
	}
	return !p.isTried
}

// HandlePacket does not retain the body. It returns an error if the driver must close the connection.
func (r *Router) HandlePacket(now time.Time, dial *Dial, packet channel.Packet) error {
	r.now = now
	r.HandleGatewayProgress(dial)
	switch g := r.gateways[dial.Index]; {
	case g.dial != dial:
		return errUnused
	case packet.Kind == channel.ReachablePacket && len(packet.Body) == 8:
		reachable := quorum.MemberSet(binary.BigEndian.Uint64(packet.Body))
		r.allowNewAttempts(g, reachable&^g.reachable)
		g.reachable = reachable
		r.sampleTime = now
		r.endUnreachableRoutes(g, errUnreachable)
	case packet.Kind > channel.ClosePacket:
		return fmt.Errorf("%w: kind=%d with %d bytes from a gateway", channel.ErrInvalidPacket, packet.Kind, len(packet.Body))
	case packet.GetMember() < len(r.channels):
		g.wasSilent = false
		r.channels[packet.GetMember()].handlePacket(g, packet)
	}
	return nil
}

// CloseGateways follows Host.CloseConnections or Host.Close, and ends the connections to the gateways.
func (r *Router) CloseGateways(now time.Time, cause error) {
	r.now = now
	for _, c := range r.channels {
		if c.state == opening {
			c.fail(cause)
		}
	}
	for _, g := range r.gateways {
		r.closeGateway(g, cause)
	}
}
