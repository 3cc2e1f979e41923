package clientcore

import (
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/quorum"
)

// A member's slow answer is evidence of an overload for evidenceLifetime. The host renews the evidence after
// half of that, so its refusals do not pause during an overload.
const evidenceLifetime = probeInterval

func (h *Host) hasWaitedInQueue(sendTime time.Time) bool {
	return h.now.Sub(sendTime) > 4*h.roundTrip+congestionDelay
}

func (l *link) recordCongestion(now time.Time, isBusy bool) {
	if l.congestionTime = now; isBusy {
		l.busyTime = now
	}
}

// includesCorrectMember reports that isSelected holds for more than f members.
func (h *Host) includesCorrectMember(isSelected func(*link) bool) bool {
	memberCount := 0
	for _, l := range h.links {
		if isSelected(l) && h.members.IsVoter(l.member) {
			memberCount++
		}
	}
	return memberCount > h.members.GetFaultCount()
}

func (h *Host) isCorrectMemberBusy() bool {
	return h.includesCorrectMember(func(l *link) bool { return h.now.Sub(l.busyTime) < evidenceLifetime })
}

// isCorrectMemberSilent reports that another relay would probably be as late, and only get another copy.
func (h *Host) isCorrectMemberSilent(selector *quorum.Selector) bool {
	return h.includesCorrectMember(func(l *link) bool { return selector.IsSilent(h.now, l.member) })
}

// confirmBusyRelay reports whether the frame counts as busy (L2). A Byzantine relay must not cause refusals, so
// the host leaves a slow relay until more than f members have been slow.
func (h *Host) confirmBusyRelay(frame *readFrame) bool {
	if h.hasWaitedInQueue(frame.sendTime) && !h.includesCorrectMember(func(l *link) bool { return h.now.Sub(l.congestionTime) < evidenceLifetime/2 }) {
		frame.selector.Penalize(h.now, frame.relay)
	}
	return frame.busy != 0 && h.isCorrectMemberBusy()
}
