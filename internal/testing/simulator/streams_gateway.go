//go:build streams

package simulator

import (
	"time"

	"github.com/rivenmoor/heptad/internal/core/gateway"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
)

func (g *gatewayProcess) applyEffects(update func(effects *gateway.Effects)) {
	effects := gateway.Effects{Now: g.simulation.GetTime()}
	update(&effects)
	effects.Flush()
}

func (g *gatewayProcess) scheduleTick() {
	if s := g.simulation; !g.isTicking && (s.now < g.tickEndTime || g.core.NeedsTick()) {
		g.isTicking = true
		s.scheduleAfter(gateway.TickInterval, func() {
			if g.isTicking = false; g.findProcess() == g {
				g.applyEffects(g.core.HandleTick)
				g.scheduleTick()
			}
		})
	}
}

// acceptHost returns the host's end of a new connection.
func (g *gatewayProcess) acceptHost(sender *client) *packetSocket {
	s := g.simulation
	dialed, accepted := g.newHostSockets()
	c := &hostConnection{packetSocket: &packetSocket{socket: accepted}, gateway: g}
	c.shaper = &sender.downlink
	g.applyEffects(func(effects *gateway.Effects) {
		c.core = g.core.AddHost(c, func() { c.isAuthenticated = true }, effects)
	})
	c.receivePackets(func(packet channel.Packet) error {
		c.interceptPacket(packet, toReplica)
		return nil
	}, c.effects.Flush)
	c.handleClose = func() { g.applyEffects(c.core.Close) }
	s.scheduleAfter(authenticationTimeout, func() {
		if !c.isAuthenticated && !g.isFrozen() {
			c.Close()
		}
	})
	return &packetSocket{socket: dialed, shaper: &sender.uplink}
}

// hostConnection is a gateway's end of a host's connection.
type hostConnection struct {
	*packetSocket
	gateway         *gatewayProcess
	core            *gateway.Host
	effects         gateway.Effects
	isAuthenticated bool
}

func (c *hostConnection) QueuePacket(packet channel.Packet) { c.interceptPacket(packet, toHost) }

func (c *hostConnection) forwardPacket(packet channel.Packet, to direction) {
	if c.effects.Now = c.simulation.GetTime(); to == toHost {
		c.packetSocket.QueuePacket(packet)
	} else if !c.isClosed && c.core.HandlePacket(packet, &c.effects) != nil {
		c.Close()
	} else {
		c.gateway.scheduleTick()
	}
}

func (k *packetSocket) QueuePacket(packet channel.Packet) {
	k.batch = append(k.batch, packet.Append(nil))
}

// receivePackets calls handle for each packet, and finishBatch after the last of a batch. An error closes the socket.
func (k *packetSocket) receivePackets(handle func(packet channel.Packet) error, finishBatch func()) {
	k.handleMessage = func(batch []byte) {
		defer finishBatch()
		for len(batch) > 0 && !k.isClosed {
			packet, rest, err := channel.CutPacket(batch)
			if batch = rest; err != nil || handle(packet) != nil {
				k.Close()
			}
		}
	}
}

type streamTamper struct{ tamper tamperFunc }

// streamGateway is the part of a gatewayProcess that drives a gateway.Switch, as internal/network/gatewaynet does.
type streamGateway struct {
	core *gateway.Switch
	// tickEndTime is when the last held reply will have been released.
	tickEndTime time.Duration
	isTicking   bool
}

func (g *gatewayProcess) openSwitch() {
	g.core = gateway.NewSwitch(g.replica.member, func() gateway.Members { return g.simulation.ledger.getLatestEpoch() })
}

// adoptStreamLink connects both ends of a new link to target. The link's end calls forgetLink.
func (g *gatewayProcess) adoptStreamLink(link *packetSocket, target *process, forgetLink func()) {
	s, accepted, effects := g.simulation, link.peer, &gateway.Effects{}
	link.receivePackets(func(packet channel.Packet) error {
		effects.Now = s.GetTime()
		if g.core.HandleLinkPacket(target.member, packet, effects); packet.Group != 0 {
			g.tickEndTime = s.now + 10*gateway.TickInterval
		}
		g.scheduleTick()
		return nil
	}, effects.Flush)
	link.handleClose = func() {
		forgetLink()
		g.applyEffects(func(effects *gateway.Effects) { g.core.SetLink(target.member, nil, effects) })
	}
	target.acceptLink(&packetSocket{socket: accepted}, g.replica.member)
	g.applyEffects(func(effects *gateway.Effects) { g.core.SetLink(target.member, link, effects) })
}
