package state

import (
	"math"
	"time"

	"github.com/rivenmoor/heptad/internal/operation"
)

// ClockStepProbation is how long a step of the replicas' clocks has no permanent effect (O8). It is part
// of the replicated rules.
const ClockStepProbation = 10 * time.Minute

// advanceLogTime follows the block's time, also backward once the clocks have been corrected (O8).
// Reads and deadlines use log time at once. Timers remove data, so they ignore a doubtful leap for a while.
func (e *executor) advanceLogTime(block operation.BlockHeader) {
	head, maxSkew := e.head, e.parameters.MaxClockSkewNs
	if e.hasOriginalRules {
		head.TimeNs = max(head.TimeNs, block.Time)
		return
	}
	if head.RemovedDeadlineNs == 0 {
		e.recordOutcomeRemoval(head.TimeNs)
	}
	switch leap := block.Time - head.TimeNs; {
	case leap < -maxSkew:
		head.TimeNs, head.RewindSequence = block.Time, head.Sequence
		head.TimerLagNs, head.TimerLagEndNs = max(0, head.TimerLagNs+leap), head.TimerLagEndNs+leap
		e.rewindRateLimits()
	// A Byzantine primary can repeat leaps of up to twice the skew, so those must not prolong a probation.
	case block.FollowsClockStep && (leap > 3*maxSkew || leap > maxSkew && head.TimerLagNs == 0):
		head.TimerLagNs, head.TimerLagEndNs = head.TimerLagNs+leap, block.Time+int64(ClockStepProbation)
	}
	head.TimeNs = max(head.TimeNs, block.Time)
	if head.TimerLagNs == 0 || head.TimeNs >= head.TimerLagEndNs {
		head.TimerLagNs, head.TimerLagEndNs = 0, 0
	}
}

// GetNextTimerTime returns a log time before which no timer fires, no value expires and no discarded version is removed.
func (m *Machine) GetNextTimerTime() int64 {
	head := m.latest.Load().record
	if len(head.DiscardCursor) > 0 {
		return head.TimeNs
	}
	if len(head.TimerCursor) > 0 {
		return getTimerTime(head.TimerCursor)
	}
	return math.MaxInt64
}

// getTimerClock returns the time up to which timers fire.
func (e *executor) getTimerClock() int64 { return e.head.TimeNs - e.head.TimerLagNs }

// recordOutcomeRemoval notes that the outcomes whose timers were due by timerTimeNs may be gone.
func (e *executor) recordOutcomeRemoval(timerTimeNs int64) {
	if !e.hasOriginalRules {
		e.head.RemovedDeadlineNs = max(e.head.RemovedDeadlineNs, timerTimeNs-int64(outcomeRetention))
	}
}

// isPastDeadline also holds for a request whose outcome may have been removed before log time went
// backward. It would otherwise execute again (W2).
func (e *executor) isPastDeadline(deadlineNs int64) bool {
	return deadlineNs < e.head.TimeNs || deadlineNs <= e.head.RemovedDeadlineNs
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
