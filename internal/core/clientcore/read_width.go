package clientcore

import (
	"cmp"
	"slices"
	"time"
)

// On a wide-area network the farthest members answer after the quorum, so their answers cost packets and CPU time and
// settle nothing. While all members are healthy, a host asks only the nearest, and the others if those do not suffice (R2).
const (
	// wideningMargin is how long a frame may stay open beyond the round trip of the members that it has asked.
	wideningMargin = 25 * time.Millisecond
	// One frame in wideFrameInterval asks every member, and so do the first ones after a connection. They measure the
	// round trips, and compare every member's answers.
	wideFrameInterval     = 32
	initialWideFrameCount = 3
	// After a frame for which the nearest members did not suffice, all are asked for a time. That grows by wideDurationFactor
	// if the next such frame follows at once, so one pause does not add to the load for long.
	minWideDuration    = 2 * time.Second
	maxWideDuration    = time.Minute
	wideDurationFactor = 4
)

// selectFirstMembers reorders order behind its first member, and returns how many of it the frame asks at once.
func (h *Host) selectFirstMembers(frame *readFrame, order []int) (askedCount int) {
	if !h.canOmitMembers(frame, order) {
		return len(order)
	}
	getRoundTrip := func(member int) time.Duration { return h.links[member].roundTrip }
	slices.SortStableFunc(order[1:], func(first, second int) int { return cmp.Compare(getRoundTrip(first), getRoundTrip(second)) })
	askedCount = len(order) - h.members.GetFaultCount() // A gateway releases the replies once so many have arrived.
	roundTrip := getRoundTrip(order[askedCount-1])
	// A spare member that is much farther would answer too late if it were asked only after a failure.
	if getRoundTrip(order[askedCount]) > roundTrip+roundTrip/4 {
		askedCount++
	}
	if askedCount < len(order) {
		frame.wideningTime = h.now.Add(roundTrip + wideningMargin)
		for _, member := range order[:askedCount] {
			frame.firstMembers.Add(member)
		}
	}
	return askedCount
}

func (h *Host) canOmitMembers(frame *readFrame, order []int) bool {
	if !h.isSmallWideAreaFrame(frame) || len(order) < h.members.GetVoterCount() || h.now.Before(h.reads.wideEndTime) {
		return false
	}
	state := &h.reads
	if frame.lane.kind == smallReads { // Only these measure the round trips.
		state.smallFrameCount++
	}
	if state.smallFrameCount <= initialWideFrameCount || state.smallFrameCount%wideFrameInterval == 0 {
		return false
	}
	// Every member must keep a pin, or f faulty ones could end it.
	needsAll := func(read *Read) bool { return read.wasRetried || read.Message.Query.UsesPin() }
	isUnhealthy := func(member int) bool { return !frame.selector.IsHealthy(h.now, member) }
	return !slices.ContainsFunc(frame.reads, needsAll) && !slices.ContainsFunc(order, isUnhealthy)
}

// widenFrameIfDue asks the remaining members if the frame still has an open read at its wideningTime.
func (h *Host) widenFrameIfDue(frame *readFrame) {
	if frame.wideningTime.IsZero() || !frame.isInWindow || !h.isDue(frame.wideningTime) {
		return
	}
	frame.wideningTime = time.Time{}
	frame.round.AskMembers(len(h.links), frame.message.MinSequence)
	h.advanceReadFrame(frame, false)
}

// judgeFirstMembers takes a settled frame. A Byzantine member that cannot be proven false would otherwise delay every read.
func (h *Host) judgeFirstMembers(frame *readFrame) {
	state := &h.reads
	if frame.firstMembers == 0 || h.now.Before(state.wideEndTime) || h.hasQuorum(frame.firstMembers&^frame.round.FindUnhelpfulMembers()) {
		return
	}
	if h.now.Sub(state.wideEndTime) > minWideDuration {
		state.wideDuration = 0
	}
	state.wideDuration = min(max(wideDurationFactor*state.wideDuration, minWideDuration), maxWideDuration)
	state.wideEndTime = h.now.Add(state.wideDuration)
}
