//go:build streams

package simulator

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
)

// tamperFunc gets a copy of each packet of a host's connection, and reports whether the original is forwarded.
type tamperFunc func(c *hostConnection, packet channel.Packet, to direction) (shouldForward bool)

func (c *hostConnection) interceptPacket(packet channel.Packet, to direction) {
	if tamper := c.gateway.tamper; tamper != nil {
		copied := packet
		if copied.Body = bytes.Clone(packet.Body); !tamper(c, copied, to) {
			c.simulation.statistics.GatewayLieCount++
			return
		}
	}
	c.forwardPacket(packet, to)
}

// injectPacket sends a packet after delay, past the tamperFunc.
func (c *hostConnection) injectPacket(delay time.Duration, packet channel.Packet, to direction) {
	c.simulation.statistics.GatewayLieCount++
	c.simulation.scheduleAfter(delay, func() {
		if c.gateway.findProcess() == c.gateway {
			c.forwardPacket(packet, to)
			c.effects.Flush()
			c.Flush()
		}
	})
}

// gatewayLie is one behavior of a Byzantine gateway.
type gatewayLie struct {
	name  string
	build func(s *Simulation) tamperFunc
}

var gatewayLies = []gatewayLie{
	{"drop", func(*Simulation) tamperFunc { return dropPackets }},
	{"drop_replies", func(*Simulation) tamperFunc {
		return func(_ *hostConnection, _ channel.Packet, to direction) bool { return to == toReplica }
	}},
	{"drop_some", func(s *Simulation) tamperFunc {
		return func(*hostConnection, channel.Packet, direction) bool { return s.lieRandom.drawBool(0.5) }
	}},
	{"pass_probes", func(*Simulation) tamperFunc {
		return func(_ *hostConnection, packet channel.Packet, _ direction) bool { return !isStreamRecord(packet) }
	}},
	{"delay", func(*Simulation) tamperFunc { return buildDelay(time.Second, time.Second) }},
	{"reorder", func(*Simulation) tamperFunc { return buildDelay(0, 600*time.Millisecond) }},
	{"replay", buildReplay},
	{"forge", buildForgery},
	{"close_routes", func(*Simulation) tamperFunc { return closeRoutes }},
	{"report_unreachable", buildUnreachableReport},
}

func isStreamRecord(packet channel.Packet) bool {
	return packet.Kind == channel.RecordPacket && channel.PeekFlags(packet.Body)&channel.FlagProbe == 0
}

func dropPackets(*hostConnection, channel.Packet, direction) bool { return false }

func buildDelay(minDelay, maxDelay time.Duration) tamperFunc {
	return func(c *hostConnection, packet channel.Packet, to direction) bool {
		c.injectPacket(c.simulation.lieRandom.drawDuration(minDelay, maxDelay), packet, to)
		return false
	}
}

// buildReplay repeats earlier packets: on their own route, on the current packet's, and reflected to their sender.
func buildReplay(s *Simulation) tamperFunc {
	type observedPacket struct {
		channel.Packet
		connection *hostConnection
		to         direction
	}
	var history []observedPacket
	return func(c *hostConnection, packet channel.Packet, to direction) bool {
		if packet.Kind == channel.ReachablePacket {
			return true
		}
		history = rememberElement(s.lieRandom, history, observedPacket{packet, c, to})
		earlier := drawElement(s.lieRandom, history...)
		if s.lieRandom.drawBool(0.3) {
			earlier.Address, earlier.connection, earlier.to = packet.Address, c, drawElement(s.lieRandom, toReplica, toHost)
		}
		earlier.connection.injectPacket(s.lieRandom.drawDuration(0, 100*time.Millisecond), earlier.Packet, earlier.to)
		return true
	}
}

func buildForgery(s *Simulation) tamperFunc {
	return func(c *hostConnection, packet channel.Packet, to direction) bool {
		if len(packet.Body) == 0 {
			return true
		}
		packet.Body[s.lieRandom.IntN(len(packet.Body))] ^= 1 << s.lieRandom.IntN(8)
		c.injectPacket(0, packet, to)
		return false
	}
}

// closeRoutes answers every packet as a replica answers one of an unknown channel.
func closeRoutes(c *hostConnection, packet channel.Packet, to direction) bool {
	if to == toHost || packet.Kind == channel.ClosePacket {
		return true
	}
	closing := channel.Packet{Kind: channel.ClosePacket, Address: packet.Address}
	c.injectPacket(0, closing, toHost)
	c.injectPacket(0, closing, toReplica)
	return false
}

// buildUnreachableReport denies the link to each member for which a packet arrives.
func buildUnreachableReport(*Simulation) tamperFunc {
	reachable := ^quorum.MemberSet(0)
	return func(c *hostConnection, packet channel.Packet, to direction) bool {
		if to == toReplica {
			reachable.Remove(packet.GetMember())
			c.injectPacket(0, channel.Packet{Kind: channel.ReachablePacket, Body: binary.BigEndian.AppendUint64(nil, uint64(reachable))}, toHost)
		}
		return false
	}
}

// restrictToMembers leaves the packets of all other members alone.
func restrictToMembers(victims quorum.MemberSet, tamper tamperFunc) tamperFunc {
	return func(c *hostConnection, packet channel.Packet, to direction) bool {
		return packet.Kind == channel.ReachablePacket || !victims.Has(packet.GetMember()) || tamper(c, packet, to)
	}
}

func (s *Simulation) injectPacketLie(target *gatewayMachine) {
	lie := drawElement(s.faultRandom, gatewayLies...)
	victims := drawElement(s.faultRandom, ^quorum.MemberSet(0), quorum.MemberSet(s.faultRandom.Uint64()))
	s.tracef("FAULT %s target=%s victims=%b", lie.name, target.name, victims&(1<<len(s.companies)-1))
	target.tamper = restrictToMembers(victims, lie.build(s))
}
