// Package gateway copies packets between the connections of many hosts and one link per member (G1). It holds no
// key and verifies nothing, so it can only delay (G2).
//
// It has no I/O, clock or goroutine. Every method is safe for concurrent use.
package gateway

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/base/tokenbucket"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Sink is the sending half of a host's connection or of a link.
type Sink = channel.Sink

// Effects holds the time of a call, and collects the sinks that the caller must flush.
type Effects struct {
	Now   time.Time
	sinks []Sink
}

func (e *Effects) addSink(sink Sink) {
	if count := len(e.sinks); count == 0 || e.sinks[count-1] != sink {
		e.sinks = append(e.sinks, sink)
	}
}

// Flush sends what was queued.
func (e *Effects) Flush() {
	for _, sink := range e.sinks {
		sink.Flush()
	}
	clear(e.sinks)
	e.sinks = e.sinks[:0]
}

// Statistics describes a Switch. The counts of packets start at its creation.
type Statistics struct {
	HostCount, RouteCount                int
	LinkedMembers                        quorum.MemberSet
	RequestPacketCount, ReplyPacketCount uint64
	// QuorumWaits holds the times from the first reply to a request until the one that completes its quorum.
	QuorumWaits WaitHistogram
}

// route joins one channel's address on its host's connection with its address on the member's link.
type route struct {
	host                     *Host
	hostAddress, linkAddress uint64
	// consumedCount is the highest that the member has stated on the route.
	consumedCount uint64
}

type link struct {
	sink        Sink
	routes      map[uint64]*route
	lastAddress uint64
}

// Members is the part of *membership.MemberList that a Switch uses.
type Members interface {
	GetVoters() []int
	GetFaultCount() int
	GetVoterFaultCount() int
}

// Switch is the state of one gateway.
type Switch struct {
	ownMember  int
	getMembers func() Members

	mutex sync.Mutex
	// excessPackets counts the packets beyond the allowances of all hosts.
	excessPackets tokenbucket.Bucket

	links      [wire.MaxMemberCount]*link
	hosts      map[uint64]*Host
	lastHostID uint64
	// heldHosts may have packets that wait for a tick.
	heldHosts []*Host
	isBusy    bool
	// polledLinks have polls of idle hosts, which share the packets of the next tick.
	polledLinks quorum.MemberSet
	statistics  Statistics
}

// NewSwitch returns a Switch without links, for the company of ownMember.
func NewSwitch(ownMember int, getMembers func() Members) *Switch {
	return &Switch{ownMember: ownMember, getMembers: getMembers, hosts: map[uint64]*Host{}}
}

func (s *Switch) getFaultCount() int { return s.getMembers().GetFaultCount() }

// countSpareLinks returns how many of the linked voters a quorum can do without.
func (s *Switch) countSpareLinks() int {
	members := s.getMembers()
	spareCount := members.GetVoterFaultCount()
	for _, voter := range members.GetVoters() {
		if !s.statistics.LinkedMembers.Has(voter) {
			spareCount--
		}
	}
	return max(0, spareCount)
}

// GetStatistics returns the current figures.
func (s *Switch) GetStatistics() Statistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	statistics := s.statistics
	statistics.HostCount = len(s.hosts)
	for member := range statistics.LinkedMembers.All() {
		statistics.RouteCount += len(s.links[member].routes)
	}
	return statistics
}

// SetLink takes the link to a member, and nil when it has ended. Its routes end with it.
func (s *Switch) SetLink(member int, sink Sink, effects *Effects) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.links[member] = nil
	if s.statistics.LinkedMembers.Remove(member); sink != nil {
		s.links[member] = &link{sink: sink, routes: map[uint64]*route{}}
		s.statistics.LinkedMembers.Add(member)
	}
	for _, id := range slices.Sorted(maps.Keys(s.hosts)) {
		s.hosts[id].forgetRoute(member)
		s.sendLinkedMembers(s.hosts[id], effects)
	}
}

func (s *Switch) sendLinkedMembers(host *Host, effects *Effects) {
	host.sink.QueuePacket(channel.Packet{Kind: channel.ReachablePacket, Body: binary.BigEndian.AppendUint64(nil, uint64(s.statistics.LinkedMembers))})
	host.release(effects)
}

// HandleLinkPacket takes a packet from the current link to a member.
func (s *Switch) HandleLinkPacket(member int, packet channel.Packet, effects *Effects) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.links[member].routes[packet.Address]
	if current == nil || packet.Kind > channel.ClosePacket {
		return
	}
	s.statistics.ReplyPacketCount++
	host := current.host
	switch packet.Kind {
	case channel.ClosePacket:
		delete(s.links[member].routes, packet.Address)
		host.forgetRoute(member)
	case channel.RecordPacket:
		host.recordAnswer(member, packet.Body)
	default:
	}
	packet.Address = current.hostAddress
	host.sink.QueuePacket(packet)
	s.scheduleRelease(host, packet, member, effects)
}
