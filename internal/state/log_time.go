package state

import (
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// These constants are part of the replicated rules.
const (
	// ClockStepProbation is how long the timers of rules revision 1 ignore a step of the replicas' clocks.
	ClockStepProbation = 10 * time.Minute
	// maxRunningGap is the longest gap between two blocks that counts as running time. It exceeds what a Byzantine
	// primary can cause.
	maxRunningGap = 2 * time.Minute
)

// advanceLogTime follows the block's time, also backward once the clocks have been corrected (O8). Reads, expiry and
// deadlines use log time. A leap may be an outage or a wrong clock, so what removes data also waits for running time.
func (e *executor) advanceLogTime(block operation.BlockHeader) {
	head := e.head
	if !e.rules.Has(rules.LogTimeRewind) {
		head.TimeNs = max(head.TimeNs, block.Time)
		return
	}
	if head.RemovedDeadlineNs == 0 {
		e.recordOutcomeRemoval(head.TimeNs)
	}
	leap := block.Time - head.TimeNs
	isRewind := leap < -e.parameters.MaxClockSkewNs
	if !e.rules.Has(rules.RunningTime) {
		e.updateTimerLag(block, leap, isRewind)
	} else {
		head.SkippedNs, head.TimerLagNs, head.TimerLagEndNs = head.SkippedNs+head.TimerLagNs, 0, 0
		e.skipForwardLeap(leap)
		if isRewind {
			head.SkippedNs += leap
			e.startExpiryReversal(block.Time)
		}
	}
	if isRewind {
		head.TimeNs, head.RewindSequence = block.Time, head.Sequence
		e.rewindRateLimits()
	}
	head.TimeNs = max(head.TimeNs, block.Time)
}

// skipForwardLeap keeps a gap in log time out of running time if it exceeds maxRunningGap.
func (e *executor) skipForwardLeap(leap int64) {
	if leap > int64(maxRunningGap) {
		e.head.SkippedNs += leap
	}
}

// updateTimerLag makes the timers of rules revision 1 ignore a doubtful leap for a while.
func (e *executor) updateTimerLag(block operation.BlockHeader, leap int64, isRewind bool) {
	head, maxSkew, timeNs := e.head, e.parameters.MaxClockSkewNs, max(e.head.TimeNs, block.Time)
	switch {
	case isRewind:
		head.TimerLagNs, head.TimerLagEndNs, timeNs = max(0, head.TimerLagNs+leap), head.TimerLagEndNs+leap, block.Time
	// A Byzantine primary can repeat leaps of up to twice the skew, so those must not prolong a probation.
	case block.FollowsClockStep && (leap > 3*maxSkew || leap > maxSkew && head.TimerLagNs == 0):
		head.TimerLagNs, head.TimerLagEndNs = head.TimerLagNs+leap, block.Time+int64(ClockStepProbation)
	}
	if head.TimerLagNs == 0 || timeNs >= head.TimerLagEndNs {
		head.TimerLagNs, head.TimerLagEndNs = 0, 0
	}
}

// GetNextTimerTime returns a log time before which no timer fires, no value expires and no discarded version is removed.
func (m *Machine) GetNextTimerTime() int64 {
	head := m.latest.Load().record
	if len(head.DiscardCursor) > 0 || len(head.ReversalCursor) > 0 || len(head.DataKeyCountCursor) > 0 ||
		len(head.GranteeIndexCursor) > 0 {
		return head.TimeNs
	}
	timeNs := getCursorTime(head.TimerCursor)
	for _, cursor := range head.CompanyTimerCursors {
		timeNs = min(timeNs, getCursorTime(cursor))
	}
	return timeNs
}

// getTimerClock returns the time up to which timers fire.
func (e *executor) getTimerClock() int64 { return e.head.TimeNs - e.head.TimerLagNs }

// getRunningTime advances with log time, except for its leaps.
func (e *executor) getRunningTime() int64 { return e.head.TimeNs - e.head.SkippedNs }

// recordOutcomeRemoval notes that the outcomes whose timers were due by timerTimeNs may be gone.
func (e *executor) recordOutcomeRemoval(timerTimeNs int64) {
	if e.rules.Has(rules.LogTimeRewind) {
		e.head.RemovedDeadlineNs = max(e.head.RemovedDeadlineNs, timerTimeNs-int64(outcomeRetention))
	}
}

// isPastDeadline also holds for a request whose outcome may have been removed before log time went backward. It would
// otherwise execute again (W2). That excludes one that was signed since, and an installation of keys, whose key enters the log once.
func (e *executor) isPastDeadline(body *wire.RequestBody, signer admittedSigner) bool {
	cannotRepeat := body.RewindSequence == e.head.RewindSequence && body.RewindSequence != 0 || signer.Role == pki.RoleReplicaSigning
	return body.DeadlineNs < e.head.TimeNs || body.DeadlineNs <= e.head.RemovedDeadlineNs && (!e.rules.Has(rules.RunningTime) || !cannotRepeat)
}

// rewindRateLimits refills the token buckets, which would stay empty until log time has caught up.
func (e *executor) rewindRateLimits() {
	nowNs, membership := e.head.TimeNs, e.loadMembership().CloneVT()
	if membership == nil {
		return
	}
	for member, status := range membership.Members {
		membership.RateLimitTimesNs[member] = min(membership.RateLimitTimesNs[member], nowNs)
		status.CheckpointRequestedAtNs = min(status.CheckpointRequestedAtNs, nowNs)
		if usage := e.openAccount(e.getCompanyName(member)).record; max(usage.OperatorRefillTimeNs, usage.WorkloadRefillTimeNs) > nowNs {
			usage.OperatorRefillTimeNs, usage.WorkloadRefillTimeNs, usage.ChangeSequence = nowNs, nowNs, e.head.Sequence
		}
	}
	e.saveMembership(membership)
}
