package gateway

import (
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

type hold struct {
	host     *Host
	deadline time.Time
}

// countReply reports whether the packet should wait. A host's channels may be divided among two gateways, so
// each waits only until all but f of its own have replied.
func (h *Host) countReply(group byte, member int, now time.Time) (shouldWait bool) {
	if group == 0 {
		return false
	}
	counted := &h.groups[group%groupCount]
	if counted.group != group {
		*counted = replyGroup{group: group, isTimed: true, firstReplyTimeUs: uint32(now.UnixMicro())}
	}
	counted.replied.Add(member)
	shouldWait = (h.attached &^ counted.replied).GetCount() > h.owner.getFaultCount()
	if !shouldWait && counted.isTimed {
		counted.isTimed = false
		h.owner.statistics.QuorumWaits.addWait(int32(uint32(now.UnixMicro()) - counted.firstReplyTimeUs))
	}
	return shouldWait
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
func (s *Switch) scheduleRelease(host *Host, group byte, member int, effects *Effects) {
	var shouldWait bool
	switch group {
	case channel.HintGroup:
		shouldWait = host.countHint(member, effects.Now)
	case channel.DeferrableGroup:
		shouldWait = true
	case channel.UpdateGroup: // A key that changes in every block has many, and a host needs few of them (R5).
		shouldWait = true
		if !host.awaitsQuorum && !host.hasUpdate {
			host.hasUpdate, s.updatedHosts = true, append(s.updatedHosts, host)
		}
	default:
		shouldWait = host.countReply(group, member, effects.Now)
		host.awaitsQuorum = shouldWait
	}
	if shouldWait {
		s.holdPackets(host, effects.Now)
	} else {
		host.release(effects)
	}
}

func (h *Host) release(effects *Effects) {
	h.holdDeadline, h.awaitsQuorum, h.hasUpdate = time.Time{}, false, false
	effects.addSink(h.sink)
}

func (s *Switch) holdPackets(host *Host, now time.Time) {
	if host.holdDeadline.IsZero() {
		host.holdDeadline = now.Add(maxHoldTime)
		s.holds = append(s.holds, hold{host: host, deadline: host.holdDeadline})
	}
}

// The polls of idle hosts and their echoes are not urgent, so they wait for the next tick, and share its packets.
type deferredFlush struct {
	sink       Sink
	isDeferred *bool
}

func (s *Switch) deferFlush(sink Sink, isDeferred *bool) {
	if !*isDeferred {
		*isDeferred, s.deferred = true, append(s.deferred, deferredFlush{sink: sink, isDeferred: isDeferred})
	}
}

// HandleTick releases the updates that follow a quorum, and the packets that have waited for maxHoldTime.
func (s *Switch) HandleTick(effects *Effects) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, host := range s.updatedHosts {
		if host.hasUpdate {
			host.release(effects)
		}
	}
	clear(s.updatedHosts)
	s.updatedHosts = s.updatedHosts[:0]
	for _, due := range s.deferred {
		*due.isDeferred = false
		effects.addSink(due.sink)
	}
	s.deferred = nil
	for ; len(s.holds) > 0 && !effects.Now.Before(s.holds[0].deadline); s.holds = s.holds[1:] {
		if oldest := s.holds[0]; oldest.host.holdDeadline.Equal(oldest.deadline) {
			oldest.host.release(effects)
		}
		s.holds[0] = hold{}
	}
}

// NeedsTick reports that packets may wait for HandleTick.
func (s *Switch) NeedsTick() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.holds)+len(s.updatedHosts)+len(s.deferred) > 0
}
