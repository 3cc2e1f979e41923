package gateway

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
)

// A host can do nothing with the first replies to a request that needs a quorum. They wait for the rest, so that
// all share one packet and one wake-up of the host.
const (
	// TickInterval is how often the driver calls HandleTick.
	TickInterval = 10 * time.Millisecond
	// maxHoldTime ends a wait for members that are silent.
	maxHoldTime = 50 * time.Millisecond
	// A gateway is busy while minBusyHostCount hosts wait beyond a tick. Packets are then its limit, so all that
	// complete no quorum wait for busyHoldTime, and share one. Those of a long message do not, because of its window.
	minBusyHostCount   = 256
	busyHoldTime       = 15 * time.Millisecond
	maxHeldPacketBytes = channel.MaxFragmentBytes
	// A reply of up to maxSpareReplyBytes has no value, so its host rarely needs it after a quorum's. With
	// minBusyHostCount connected hosts, such replies share the packet of the next tick.
	maxSpareReplyBytes = 100
	// groupCount is how many of a host's requests are counted at once. A count that was displaced costs a wait.
	groupCount = 32
)

// replyGroup counts the replies to one request.
type replyGroup struct {
	group byte
	// isTimed holds until a quorum has replied. firstReplyTimeUs wraps around, so that both fit in the struct's padding.
	isTimed          bool
	firstReplyTimeUs uint32
	replied          quorum.MemberSet
}

// countReply reports whether the reply awaits or completes a quorum. A host's channels may be divided among two
// gateways, so each waits only until all but f of its own have replied. Members without a link count toward f.
func (h *Host) countReply(group byte, member int, now time.Time) (shouldWait, completesQuorum bool) {
	if group == 0 {
		return false, false
	}
	counted := &h.groups[group%groupCount]
	if counted.group != group {
		*counted = replyGroup{group: group, isTimed: true, firstReplyTimeUs: uint32(now.UnixMicro())}
	}
	counted.replied.Add(member)
	shouldWait = (h.attached &^ counted.replied).GetCount() > h.owner.countSpareLinks()
	completesQuorum = !shouldWait && counted.isTimed
	if completesQuorum {
		counted.isTimed = false
		h.owner.statistics.QuorumWaits.addWait(int32(uint32(now.UnixMicro()) - counted.firstReplyTimeUs))
	}
	return shouldWait, completesQuorum
}

// countHint reports whether the packet should wait. A host reads once f+1 members have hinted (R6), and the
// others' hints can travel with that read's replies.
func (h *Host) countHint(member int, now time.Time) (shouldWait bool) {
	faultCount := h.owner.getFaultCount()
	isNextChange := h.hinted.Has(member) && h.hinted.GetCount() > faultCount
	if isNextChange || now.Sub(h.hintTime) > 2*maxHoldTime {
		h.hinted, h.hintTime = 0, now
	}
	h.hinted.Add(member)
	return h.hinted.GetCount() != faultCount+1
}

// scheduleRelease takes a packet from member that was queued for host.
func (s *Switch) scheduleRelease(host *Host, packet channel.Packet, member int, effects *Effects) {
	shouldWait, completesQuorum, holdTime := true, false, maxHoldTime
	switch group := packet.Group; {
	case group == channel.HintGroup:
		shouldWait = host.countHint(member, effects.Now)
	case group == channel.DeferrableGroup:
	case group == channel.UpdateGroup: // A key that changes in every block has many, and a host needs few of them (R5).
		if !host.awaitsQuorum {
			holdTime = 0
		}
	case group == 0 && host.polled.Has(member): // The echoes of an idle host's poll are not urgent.
		holdTime = 0
	default:
		shouldWait, completesQuorum = host.countReply(group, member, effects.Now)
		host.awaitsQuorum = shouldWait
		isSpare := group != 0 && !shouldWait && !completesQuorum && len(packet.Body) <= maxSpareReplyBytes
		if isSpare && len(s.hosts) >= minBusyHostCount {
			shouldWait, holdTime = true, 0
		}
	}
	host.polled.Remove(member)
	switch {
	case shouldWait && holdTime > 0:
		s.holdPackets(host, effects.Now.Add(holdTime))
	case s.isBusy && !completesQuorum && len(packet.Body) < maxHeldPacketBytes:
		s.holdPackets(host, effects.Now.Add(busyHoldTime))
	case shouldWait:
		s.holdPackets(host, effects.Now)
	default:
		host.release(effects)
	}
}

func (h *Host) release(effects *Effects) {
	h.holdDeadline, h.awaitsQuorum = time.Time{}, false
	effects.addSink(h.sink)
}

// holdPackets releases the host's packets at the first tick from deadline on, unless something does earlier.
func (s *Switch) holdPackets(host *Host, deadline time.Time) {
	if host.holdDeadline.IsZero() || deadline.Before(host.holdDeadline) {
		host.holdDeadline = deadline
	}
	if !host.isHeld {
		host.isHeld, s.heldHosts = true, append(s.heldHosts, host)
	}
}

// HandleTick sends the polls of idle hosts, and releases the packets whose hold has ended.
func (s *Switch) HandleTick(effects *Effects) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for member := range (s.polledLinks & s.statistics.LinkedMembers).All() {
		effects.addSink(s.links[member].sink)
	}
	s.polledLinks = 0
	s.heldHosts = slices.DeleteFunc(s.heldHosts, func(host *Host) bool {
		if !host.holdDeadline.IsZero() && !effects.Now.Before(host.holdDeadline) {
			host.release(effects)
		}
		host.isHeld = !host.holdDeadline.IsZero()
		return !host.isHeld
	})
	s.isBusy = len(s.heldHosts) >= minBusyHostCount
}

// NeedsTick reports that packets may wait for HandleTick.
func (s *Switch) NeedsTick() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.heldHosts) > 0 || s.polledLinks != 0
}
