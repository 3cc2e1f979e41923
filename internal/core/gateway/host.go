package gateway

import (
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
)

// A connection without a session may use this much per linked member, which covers a few handshakes and proofs.
// Each packet counts packetOverheadBytes more than its body.
const (
	maxStrangerBytes    = 256 << 10
	maxStrangerRoutes   = 16
	packetOverheadBytes = 256
)

// ErrStrangerLimit reports a connection that has sent too much without opening a session.
var ErrStrangerLimit = errors.New("the connection has exceeded its limit before the first session")

// Host is one host's connection.
type Host struct {
	owner           *Switch
	id              uint64
	sink            Sink
	onAuthenticated func()
	// OnAnswered, if set before the first packet, is called once all but f of the host's channels, and at least
	// f+1, have received a record. The replicas have then paid for its handshakes. It must not block.
	OnAnswered func()
	allowance  packetAllowance

	// The owner's mutex guards the rest. routes is by member, and grows when needed.
	routes []*route
	routed quorum.MemberSet
	// attached have a route that has carried more than probes.
	attached quorum.MemberSet
	// answered have sent a record.
	answered quorum.MemberSet
	// withSession have stated that a channel of this connection has a session.
	withSession                       quorum.MemberSet
	isAuthenticated                   bool
	strangerBytes, strangerRouteCount int

	// polled were last sent a request for an echo, and have not replied.
	polled quorum.MemberSet

	groups [groupCount]replyGroup
	// holdDeadline is zero unless packets wait in the sink. isHeld reports that the host is in Switch.heldHosts.
	holdDeadline time.Time
	isHeld       bool
	// awaitsQuorum reports that the latest reply waits for those of other members.
	awaitsQuorum bool
	// hinted have sent a hint since hintTime.
	hinted   quorum.MemberSet
	hintTime time.Time
}

// AddHost takes a new connection. onAuthenticated, which must not block, is called once the gateway's own member or
// f+1 others have stated that it has a session.
func (s *Switch) AddHost(sink Sink, onAuthenticated func(), effects *Effects) *Host {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastHostID++
	host := &Host{owner: s, id: s.lastHostID, sink: sink, onAuthenticated: onAuthenticated}
	s.hosts[host.id] = host
	s.sendLinkedMembers(host, effects)
	return host
}

// Close ends the connection's routes. Their channels can be attached elsewhere.
func (h *Host) Close(effects *Effects) {
	h.owner.mutex.Lock()
	defer h.owner.mutex.Unlock()
	delete(h.owner.hosts, h.id)
	for member := range h.routed.All() {
		h.closeRoute(member, effects)
	}
}

// HandlePacket returns an error if the driver must close the connection.
func (h *Host) HandlePacket(packet channel.Packet, effects *Effects) error {
	if packet.Kind > channel.ClosePacket {
		return fmt.Errorf("%w: kind=%d from a host", channel.ErrInvalidPacket, packet.Kind)
	}
	s, member := h.owner, packet.GetMember()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if packet.Kind == channel.ClosePacket && packet.Address == channel.PingAddress {
		s.sendLinkedMembers(h, effects)
		return h.chargeStranger(packet, false)
	}
	target := s.links[member]
	if target == nil { // The host has been told.
		return nil
	}
	if h.routed.Has(member) && packet.Address < h.routes[member].hostAddress { // It was overtaken by its route's successor.
		return nil
	}
	isKnown := h.routed.Has(member) && h.routes[member].hostAddress == packet.Address
	if packet.Kind == channel.ClosePacket {
		if isKnown {
			h.closeRoute(member, effects)
		}
		return nil
	}
	if err := h.chargeStranger(packet, !isKnown); err != nil {
		return err
	}
	if !isKnown {
		h.openRoute(member, packet.Address, effects)
	}
	if packet.Kind != channel.RecordPacket || channel.PeekFlags(packet.Body)&channel.FlagProbe == 0 {
		h.attached.Add(member)
	}
	s.statistics.RequestPacketCount++
	packet.Address = h.routes[member].linkAddress
	target.sink.QueuePacket(packet)
	if packet.Group == channel.DeferrableGroup {
		h.polled.Add(member)
		s.polledLinks.Add(member)
		return nil
	}
	h.polled.Remove(member)
	effects.addSink(target.sink)
	return nil
}

func (h *Host) chargeStranger(packet channel.Packet, isNewRoute bool) error {
	if h.isAuthenticated {
		return nil
	}
	if h.strangerBytes += len(packet.Body) + packetOverheadBytes; isNewRoute {
		h.strangerRouteCount++
	}
	if linkCount := h.owner.statistics.LinkedMembers.GetCount(); h.strangerBytes > linkCount*maxStrangerBytes || h.strangerRouteCount > linkCount*maxStrangerRoutes {
		return fmt.Errorf("%w: %d bytes on %d routes", ErrStrangerLimit, h.strangerBytes, h.strangerRouteCount)
	}
	return nil
}

// openRoute replaces the previous route to member, so a connection has at most one.
func (h *Host) openRoute(member int, hostAddress uint64, effects *Effects) {
	if h.routed.Has(member) {
		h.closeRoute(member, effects)
	}
	if member >= len(h.routes) {
		h.routes = append(h.routes, make([]*route, member+1-len(h.routes))...)
	}
	target := h.owner.links[member]
	target.lastAddress++
	h.routes[member] = &route{host: h, hostAddress: hostAddress, linkAddress: target.lastAddress}
	target.routes[target.lastAddress] = h.routes[member]
	h.routed.Add(member)
}

func (h *Host) closeRoute(member int, effects *Effects) {
	target, address := h.owner.links[member], h.routes[member].linkAddress
	delete(target.routes, address)
	h.forgetRoute(member)
	target.sink.QueuePacket(channel.Packet{Kind: channel.ClosePacket, Address: address})
	effects.addSink(target.sink)
}

func (h *Host) forgetRoute(member int) {
	if h.routed.Has(member) {
		h.routes[member] = nil
		h.routed.Remove(member)
		h.attached.Remove(member)
	}
}

func (h *Host) recordAnswer(member int, record []byte) {
	h.allowance.recordReply(h.routes[member], record)
	if channel.PeekFlags(record)&channel.FlagHasSession != 0 {
		h.recordSession(member)
	}
	if h.OnAnswered == nil {
		return
	}
	h.answered.Add(member)
	if faultCount := h.owner.getFaultCount(); h.answered.GetCount() > faultCount && (h.attached&^h.answered).GetCount() <= faultCount {
		h.OnAnswered()
		h.OnAnswered = nil
	}
}

func (h *Host) recordSession(member int) {
	if h.isAuthenticated {
		return
	}
	if h.withSession.Add(member); member == h.owner.ownMember || h.withSession.GetCount() > h.owner.getFaultCount() {
		h.isAuthenticated = true
		h.onAuthenticated()
	}
}
