package clientcore

import (
	"cmp"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/quorum"
)

// On a wide-area network the farthest members answer after the quorum, so their answers cost packets and CPU time and
// settle nothing. A host asks only the nearest healthy members, and the others if those do not suffice (R2). A fault or
// an overload therefore does not multiply the packets of all later reads.
const (
	// wideningMargin is how long a frame may stay open beyond the round trip of the members that it has asked.
	wideningMargin = 25 * time.Millisecond
	// One frame in wideFrameInterval asks every member, and so do the first ones after a connection. They measure the
	// round trips, and compare every member's answers.
	wideFrameInterval     = 32
	initialWideFrameCount = 3
)

// selectFirstMembers reorders order behind its first member, and returns how many of it the frame asks at once.
func (h *Host) selectFirstMembers(frame *readFrame, order []int) (askedCount int) {
	healthyCount := 0 // They lead order.
	for healthyCount < len(order) && frame.selector.IsHealthy(h.now, order[healthyCount]) {
		healthyCount++
	}
	// A gateway releases the replies once so many have arrived.
	askedCount = h.members.GetVoterCount() - h.members.GetVoterFaultCount()
	if healthyCount < askedCount || !h.canOmitMembers(frame) {
		return len(order)
	}
	if !h.isSmallWideAreaFrame(frame) { // order spreads the hosts over the members, and a late frame asks the others.
		return askedCount
	}
	getRoundTrip := func(member int) time.Duration { return h.links[member].roundTrip }
	compareDistances := func(first, second int) int { return cmp.Compare(getRoundTrip(first), getRoundTrip(second)) }
	slices.SortStableFunc(order[1:healthyCount], compareDistances)
	roundTrip := getRoundTrip(order[askedCount-1])
	if isMuchLonger(roundTrip, h.roundTrip) { // The nearer members may have recovered.
		return len(order)
	}
	// A spare member that is much farther would answer too late if it were asked only after a failure.
	isNear := func(member int) bool { return !isMuchLonger(getRoundTrip(member), roundTrip) }
	if askedCount < healthyCount && !slices.ContainsFunc(order[askedCount:], isNear) {
		askedCount++
	}
	if askedCount < len(order) {
		// Further requests would lengthen a queue that delays all members, and so make the next frame late too.
		frame.wideningTime = h.now.Add(roundTrip + wideningMargin + queueSpacingFactor*h.estimateQueueDelay())
		for _, member := range order[:askedCount] {
			frame.firstMembers.Add(member)
		}
	}
	return askedCount
}

func isMuchLonger(roundTrip, other time.Duration) bool { return roundTrip > other+other/4 }

func (h *Host) canOmitMembers(frame *readFrame) bool {
	// Near members are all asked, which hides the pause of one, unless they lack the CPU time for that.
	areMembersBusy := frame.lane.kind != bulkReads && h.lanes[smallReads].hasQueueDelay
	if !h.isSmallWideAreaFrame(frame) && !areMembersBusy {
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
	return !slices.ContainsFunc(frame.reads, needsAll)
}

// widenFrameIfDue asks the remaining members if the frame still has an open read at its wideningTime. It waits for a
// first answer: until then the delay is in the gateway, where further requests would only add to it.
func (h *Host) widenFrameIfDue(frame *readFrame) {
	hasAnswer := frame.round.GetAnsweredMembers() != 0
	if frame.wideningTime.IsZero() || !frame.isInWindow || !hasAnswer || !h.isDue(frame.wideningTime) {
		return
	}
	frame.wideningTime = time.Time{}
	if missing := frame.firstMembers &^ frame.round.GetAnsweredMembers(); missing != 0 && frame.round.HasChangingKey() {
		h.repeatFrame(frame, missing)
		return
	}
	frame.round.ReplaceSilentSource()
	frame.round.AskMembers(len(h.links), frame.message.MinSequence)
	h.advanceReadFrame(frame, false)
}

// repeatFrame asks all members in a new frame. A further member would answer as of a later block than the others'
// updates cover, so widening would cost a second round. Whichever frame settles a read first completes it.
func (h *Host) repeatFrame(frame *readFrame, missing quorum.MemberSet) {
	if missing.GetCount() <= h.members.GetFaultCount() {
		for member := range missing.All() {
			frame.selector.PenalizeLag(h.now, member)
		}
	}
	h.releaseReads(frame, func(o *Operation) {
		h.statistics.WidenedReadCount++
		o.read.wasRetried = true
		o.returnToQueue()
	})
}

// judgeFirstMembers takes a settled frame, and penalizes the members that others had to replace. A Byzantine member
// that cannot be proven false would otherwise delay every read.
func (h *Host) judgeFirstMembers(frame *readFrame) {
	if frame.firstMembers == 0 {
		return
	}
	unhelpful := frame.firstMembers & frame.round.FindUnhelpfulMembers()
	if h.hasQuorum(frame.firstMembers &^ unhelpful) {
		return
	}
	for member := range unhelpful.All() {
		frame.selector.PenalizeLag(h.now, member)
	}
}
