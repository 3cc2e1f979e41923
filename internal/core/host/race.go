package host

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A copy wins once the original has taken twice as long, plus winMargin.
	winMargin = 20 * time.Millisecond
	// A copy of reads has failed after minCopyFailureDelay, unless its timeout or its lane is slower.
	minCopyFailureDelay = 400 * time.Millisecond
	// It gets firstCopyFailureDelay before a host's first rotation, so that a delay of all gateways by half a second does
	// not make a fleet dial.
	firstCopyFailureDelay = 550 * time.Millisecond
	// One in sampleInterval batches of gets goes through both gateways. requiredLeadCount consecutive leads move the host.
	sampleInterval    = 64
	requiredLeadCount = 3
	// A member that reports less than minOverloadDelay does not explain a gateway's refusal.
	minOverloadDelay = 3 * time.Millisecond
	// maxRefusalDelay covers the time for which a gateway queues a request. maxOverloadRefusalDelay also covers the time
	// for which it holds the refusal, and applies after a recent one.
	maxRefusalDelay         = 250 * time.Millisecond
	maxOverloadRefusalDelay = 450 * time.Millisecond
	// Nothing excuses a gateway that has delivered no decision for maxExcusedDuration, or maxRefusingDuration if it
	// refuses. In an overload, some hosts of a large fleet get only refusals for 2 s.
	maxExcusedDuration  = 2 * time.Second
	maxRefusingDuration = 8 * time.Second
	// Members report a delay for at least loadReportPeriod after it has ended.
	loadReportPeriod = time.Second
	// The decisions of other lanes excuse a standby until it has refused maxRefusedCopyCount copies of a lane without any.
	maxRefusedCopyCount = 4
)

// race compares a batch's copy with its original (F1).
type race struct {
	// isUndecided lasts from the sending of the copy until it has won, lost or failed.
	isUndecided bool
	// isSample is set if the copy was sent together with the original.
	isSample bool
	// decisionTime, unless it is zero, is when the copy decided its first operation, which is that at slot.
	decisionTime time.Time
	slot         int
	// resendCount counts the repetitions of the copy.
	resendCount int
	// originalDuration is how long the original has taken for its first decision.
	originalDuration time.Duration
	// promptMembers have reported a delay of less than half the timeout, and idleMembers less than minOverloadDelay.
	promptMembers, idleMembers quorum.MemberSet
}

// sendCopyIfDue takes an overdue batch. It gets one copy for each standby.
func (h *Host) sendCopyIfDue(b *batch) (lacksBudget bool) {
	standby := h.gateways.standby
	if b.original.connection == standby { // The host has returned to another gateway since.
		h.sendOriginal(b)
		return false
	}
	h.gateways.isStandbyNeeded, h.gateways.isCallOverdue = true, h.gateways.isCallOverdue || b.isSingleCall()
	if !standby.isConnected() || b.spare.connection == standby || (b.lane.copied != nil && b.control == nil) {
		return false
	}
	use, level := b.lane.getPurpose(), failoverPriority
	isWaiting := func(other *lane) bool { return other.getPurpose() == use && h.awaitsRepetition(other) }
	if h.budget.hasPaidCopy[use] && slices.ContainsFunc(h.lanes, isWaiting) {
		return true
	}
	if b.isRepetition && b.lane.kind != commands {
		level = repairPriority
	}
	if !h.takeRepetition(use, level) {
		return true
	}
	h.budget.hasPaidCopy[use] = !b.isRepetition
	h.sendCopy(b, false)
	return false
}

// sendSampleIfDue takes a new batch. A sample exposes a gateway that answers just in time, and a standby that is lost.
// It also returns the host to a gateway that it prefers.
func (h *Host) sendSampleIfDue(b *batch) {
	g := &h.gateways
	if b.original.class != wire.RequestClass_REQUEST_CLASS_READ || !g.standby.isConnected() || b.lane.copied != nil {
		return
	}
	g.unsampledCount++
	isDue := g.unsampledCount >= sampleInterval || g.leadCount > 0 || (h.prefersStandby() && !g.standby.wasSampled)
	if isDue && b.lane.failed.IsEmpty() && h.takeRepetition(forRequests, repairPriority) {
		g.unsampledCount, g.standby.wasSampled = 0, true
		h.sendCopy(b, true)
	}
}

func (h *Host) sendCopy(b *batch, isSample bool) {
	h.counters.CopyCount++
	b.race = race{isUndecided: true, isSample: isSample}
	b.lane.copied = b
	h.sendRequest(b, &b.spare, h.gateways.standby)
	h.scheduleDeadline(h.getCopyFailureTime(b))
}

func (h *Host) getCopyFailureTime(b *batch) time.Time {
	delay := max(minCopyFailureDelay, b.timeout, min(2*b.lane.duration, minBatchLifetime/2))
	if h.gateways.rotationDelay == 0 {
		delay = max(delay, firstCopyFailureDelay)
	}
	if b.attempt != nil { // A view change must not make every host dial.
		delay = max(delay, minBatchLifetime)
	}
	if !b.spare.queuedTime.IsZero() {
		return b.spare.queuedTime.Add(queuedLease + delay)
	}
	return b.spare.sendTime.Add(delay)
}

func (r *race) recordLoad(member int, load *wire.MemberLoad, timeout time.Duration) {
	delay := time.Duration(load.DelayMs) * time.Millisecond
	if delay < timeout/2 {
		r.promptMembers.Add(member)
	}
	if delay < minOverloadDelay {
		r.idleMembers.Add(member)
	}
}

func (b *batch) endRace() {
	b.race.isUndecided = false
	if b.lane.copied == b {
		b.lane.copied = nil
	}
}

// judgeRace takes a batch whose race is undecided.
func (h *Host) judgeRace(b *batch) {
	if b.race.decisionTime.IsZero() {
		h.judgePendingCopy(b)
		return
	}
	duration := b.race.decisionTime.Sub(b.spare.sendTime)
	if b.race.isSample && h.prefersStandby() && duration <= b.timeout {
		b.endRace()
		h.swapGateways()
		return
	}
	if b.original.decided.has(b.race.slot) {
		b.endRace()
		// A write's copy is fast because the original has had it ordered.
		h.recordLead(b.attempt == nil && b.race.originalDuration > 2*duration+winMargin && !h.isGatewayExcused(b))
		return
	}
	// After a stall of the members both are decided together, in either order.
	gracePeriod := h.getBaseTimeout() / 4
	if b.attempt != nil && !b.original.connection.awaitsProbeAnswer() {
		gracePeriod = h.getBaseTimeout()
	}
	if !h.isDue(b.race.decisionTime.Add(gracePeriod)) || !h.isDue(b.startTime.Add(2*duration+winMargin)) {
		return
	}
	// A gateway may hold back a refusal, which matters if the members are busy.
	refusalTime := b.startTime.Add(maxRefusalDelay)
	if h.hasRecentRefusal() {
		refusalTime = b.startTime.Add(maxOverloadRefusalDelay)
	}
	if !b.original.isEnded && !h.hasCorrectMajority(b.race.idleMembers) && !h.isDue(refusalTime) {
		return
	}
	b.endRace()
	if isExcused := h.isGatewayExcused(b); isExcused || h.now.Before(b.deadline) {
		h.recordLead(!isExcused)
	} else {
		h.leaveLoser()
	}
}

// recordLead takes whether a copy was much faster than an original that was in time, or was decided all the same.
func (h *Host) recordLead(hasLead bool) {
	g := &h.gateways
	if g.leadCount++; !hasLead {
		g.leadCount = 0
	} else if g.leadCount == requiredLeadCount {
		h.leaveLoser()
	}
}

// leaveLoser has all that is open or has failed sent through the standby at once.
func (h *Host) leaveLoser() {
	h.budget.refundRepetition()
	h.drainLanes()
	h.abandonConnection(h.gateways.current, errOvertaken, minLoserPenalty)
}

// resendRejectedCopy repeats a copy whose decision did not count, without the members that it now avoids (Q2). Those
// could otherwise make the first copy through every standby fail. The copy's timer continues, so it needs no budget.
func (h *Host) resendRejectedCopy(b *batch) {
	spare, hasResend := &b.spare, b.race.resendCount < h.members.GetVoterCount()-h.members.GetQuorumSize()
	if spare.needsResend && !spare.isEnded && b.openCount > 0 && hasResend {
		sendTime := spare.sendTime
		h.sendRequest(b, spare, spare.connection)
		spare.sendTime, b.race.resendCount = sendTime, b.race.resendCount+1
	}
}

// judgePendingCopy replaces a standby through which a copy has failed.
func (h *Host) judgePendingCopy(b *batch) {
	h.resendRejectedCopy(b)
	if (b.openCount > 0 || b.hasProgress) && !b.spare.isEnded && !h.isDue(h.getCopyFailureTime(b)) {
		return
	}
	b.endRace()
	h.recordLead(false)
	isNeeded := b.openCount > 0 || (b.race.isSample && b.hasProgress)
	// In an overload every gateway refuses a part of the requests, and a dial would only add to it.
	isOverload := false
	if (b.spare.isRefused() || b.spare.wasShed) && !h.isStarved(b.lane) {
		b.lane.refusedCopyCount++
		isServed := h.now.Sub(h.decisionTime) < maxExcusedDuration && b.lane.refusedCopyCount < maxRefusedCopyCount
		isOverload = isServed || h.now.Sub(b.lane.decisionTime) < maxExcusedDuration
	}
	b.lane.hasSlowLink = b.lane.hasSlowLink || (isNeeded && b.attempt != nil)
	if isNeeded && !isOverload && !b.isSingleCall() {
		b.spare.connection.hasFailed, b.spare.connection.hasFailedAlone = true, b.hasProgress && !b.spare.isRefused()
		h.postponeStarvation(b)
	}
}

func (h *Host) hasRecentRefusal() bool { return h.now.Sub(h.budget.refusalTime) < maxRefusingDuration }

// hasCorrectMajority reports whether members has as many voters as a quorum has correct ones.
func (h *Host) hasCorrectMajority(members quorum.MemberSet) bool {
	return (members & h.voters).GetCount() >= h.members.GetQuorumSize()-h.members.GetFaultCount()
}

// isGatewayExcused reports that the members may have caused the original's delay. A standby could withhold their
// reports, so q-f of them must report that they have no such delay.
func (h *Host) isGatewayExcused(b *batch) bool {
	isUnreachable := b.original.isEnded && b.original.endReason == wire.EndReason_END_REASON_UNREACHABLE
	if b.isSingleCall() || (isUnreachable && h.now.Before(h.gateways.linkGraceTime)) {
		return true
	}
	if !b.original.queuedTime.IsZero() {
		return h.isQueueExcused(b)
	}
	current, unloaded, maxDuration := h.gateways.current, b.race.promptMembers, maxExcusedDuration
	if b.original.isRefused() {
		unloaded, maxDuration = b.race.idleMembers, maxRefusingDuration
	}
	// For a while after an overload, a gateway admits repetitions only at a pace (F3).
	isPaced := b.isRepetition && h.hasRecentRefusal() && h.now.Sub(current.firstCopyRefusalTime) > loadReportPeriod
	if !isPaced && h.hasCorrectMajority(unloaded) {
		return false
	}
	if current.excuseTime.IsZero() {
		current.excuseTime = h.now
	}
	return h.now.Sub(current.excuseTime) < maxDuration
}

// recordDecision takes a verified quorum for the operation at slot.
func (h *Host) recordDecision(b *batch, r *request, slot int) {
	r.decided.add(slot)
	b.lane.refusedCopyCount = 0
	h.decisionTime, b.lane.decisionTime, r.connection.excuseTime = h.now, h.now, time.Time{}
	if r == &b.spare && b.race.decisionTime.IsZero() {
		b.race.decisionTime, b.race.slot = h.now, slot
	}
	if r == &b.original {
		h.gateways.rotationDelay = 0
		b.lane.wait.end()
		if b.race.originalDuration == 0 {
			b.race.originalDuration = h.now.Sub(r.sendTime)
		}
		if !b.hasProgress {
			b.lane.recordDuration(h.now.Sub(getLaterTime(r.sendTime, r.queuedTime)))
			if b.lane.duration < writeAllowance+time.Duration(r.byteCount)*timePerByte {
				b.lane.hasSlowLink = false
			}
		}
	}
	b.hasProgress = true
}
