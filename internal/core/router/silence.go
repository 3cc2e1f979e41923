package router

import (
	"errors"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/channel"
)

// A connection that has delivered no byte for pingDelay while a reply was awaited gets a ping, and is closed if it
// stays silent for pingTimeout. The gateway itself answers, so slow replicas close no connection.
const (
	// pingDelay is the time of one fragment at the slowest supported rate, so a running transfer needs no ping.
	pingDelay   = 2 * time.Second
	pingTimeout = 4 * time.Second
)

var errSilent = errors.New("the gateway does not answer pings")

// silenceState is zero after any byte from the gateway. Those bytes are not authenticated, so they keep only the
// connection open, and extend no timeout of a channel.
type silenceState struct {
	// pingTime is when the ping is due. closeTime is zero until it is sent.
	pingTime, closeTime time.Time
}

// awaitReply records that an echo, a probe's reply or bytes of a handshake must arrive on g's connection.
func (g *gateway) awaitReply(now time.Time) {
	if g.pingTime.IsZero() {
		g.pingTime = now.Add(pingDelay)
	}
}

// getPingTimeout doubles if a new connection has not helped, because the gateway's own queue is then the likely cause.
func (g *gateway) getPingTimeout() time.Duration {
	if g.wasSilent {
		return 2 * pingTimeout
	}
	return pingTimeout
}

// HandleGatewayProgress reports bytes of a batch that is not complete yet. It has no effects.
func (r *Router) HandleGatewayProgress(dial *Dial) {
	if g := r.gateways[dial.Index]; g.dial == dial {
		g.silenceState = silenceState{}
	}
}

// closeSilentGateways sends the pings that are due, and ends the connections that have not answered theirs. It waits
// for demand, so an idle host has no timer.
func (r *Router) closeSilentGateways() {
	for _, g := range r.gateways {
		if !r.hasDemand || g.pingTime.IsZero() || !r.isDue(g.pingTime) {
			continue
		}
		if g.closeTime.IsZero() {
			g.getSink().QueuePacket(channel.Packet{Kind: channel.ClosePacket, Address: channel.PingAddress})
			g.closeTime = r.now.Add(g.getPingTimeout() + r.drawFleetDelay(searchDelayPerHost))
		}
		// Long messages on other connections may be taking all of the host's link.
		transferDelay := min(max(0, r.progressTime.Add(pingDelay+pingTimeout).Sub(g.closeTime)), maxTransferDelay)
		if r.isDue(g.closeTime.Add(transferDelay)) {
			r.replaceConnection(g)
			r.scheduleDeadline(r.now) // The next TakeEffects moves its channels.
		}
	}
}

// replaceConnection keeps g's channels for its next connection. Their probes have found no better gateway, and in an
// overload they would otherwise spread over distant ones.
func (r *Router) replaceConnection(g *gateway) {
	for _, c := range r.channels {
		if c.isRoutedThrough(g) {
			c.current.address, c.current.isTried, c.current, c.err = 0, false, nil, errSilent
		}
	}
	r.closeGateway(g, errSilent)
	g.failureCount, g.wasSilent = 0, true
}
