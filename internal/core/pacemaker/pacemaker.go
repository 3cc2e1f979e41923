// Package pacemaker decides when a primary is too slow. It keeps two deadlines on one clock: one for progress
// (V4) and one for the inclusion of requests (V5). It is deterministic and performs no I/O. Rule numbers refer
// to docs/internals/progress.md.
package pacemaker

import "time"

// Ticks measures time on the pacemaker's clock, whose rate is such that a timeout is always timeoutTicks.
type Ticks int64

// A request that the primary ignores is forwarded, becomes late and misses its deadline within one timeout.
const (
	timeoutTicks = Ticks(MinTimeout)
	// ForwardTicks is how long a backup holds an unproposed request before it forwards it.
	ForwardTicks = timeoutTicks / 5
	lateTicks    = timeoutTicks * 2 / 5
	maxLateTicks = timeoutTicks - ForwardTicks - lateTicks
	// MaxBodyRequestTicks bounds the extension for a primary that asks for the body of a forwarded digest.
	MaxBodyRequestTicks = lateTicks
	// BodyFetchTicks is the extension for a forwarded request whose proposal has arrived and is not prepared yet.
	BodyFetchTicks = timeoutTicks * 3 / 5
	// latenessDecay is how many times more slowly lateness is forgotten than it accrues.
	latenessDecay = 24
	// slowCommitTicks is how long a block waits for votes, beyond two round trips, before the quorum counts as slow.
	slowCommitTicks = timeoutTicks / 5

	// MaxTransferTime bounds Wait.TransferAllowance. Other time repays one part in transferDebtDecay of what was used.
	MaxTransferTime   = 20 * time.Second
	transferDebtDecay = 5
)

// Bottleneck is what ordering waits for, as far as a backup can tell. It sets the rate of the clock.
type Bottleneck int

const (
	// BottleneckPrimary allows one timeout.
	BottleneckPrimary Bottleneck = iota
	// BottleneckLoad allows the work of n+1 timeouts, because a request waits for its turn among n companies.
	BottleneckLoad
	// BottleneckQuorum allows n+1 timeouts for votes or for the outcome of membership commands.
	BottleneckQuorum
	// BottleneckDisks also allows for the slowest reported disk. It applies only to votes that the primary
	// cannot prevent, so a Byzantine member gains nothing by reporting one.
	BottleneckDisks
	// BottleneckTransfers also allows for the longest transfer. It replaces BottleneckDisks while no member suspects
	// the primary, as each correct one does that the primary keeps from voting.
	BottleneckTransfers
	// BottleneckSelf stops the clock, because this replica cannot follow.
	BottleneckSelf
)

// Wait describes the time since the previous call of Advance.
type Wait struct {
	Bottleneck Bottleneck
	// HeartbeatInterval is how long the primary may stay idle, or zero if it owes a commit.
	HeartbeatInterval time.Duration
	// ForwardStart is when the oldest unproposed request was forwarded, if HasForward.
	HasForward   bool
	ForwardStart Ticks
	// PrimaryDelay is what loss, queueing and its disk add to a round trip through the primary, while small requests wait for it.
	PrimaryDelay time.Duration
	// PrimaryDisk is the disk latency that the primary reports, while small requests wait for it.
	PrimaryDisk time.Duration
	// TransferAllowance is not zero while a large message crosses the link to the primary. It is the time that
	// the bytes need, for which the clock stops.
	TransferAllowance time.Duration
}

// Pacemaker times one view's primary after another, across epochs. Its zero value is ready to use.
type Pacemaker struct {
	Timeouts
	VoterCount int

	// ticks is the clock. It was last advanced at runningTime.
	ticks       Ticks
	runningTime time.Duration
	view        viewState
}

type viewState struct {
	// progressStart is when the view began, the last block was committed, or the empty window got a block.
	progressStart Ticks
	hasProgress   bool
	// idleTime is the wait for the next block up to the heartbeat interval, which must not grow with the
	// timeout. idleTicks is the same on the clock.
	idleTime  time.Duration
	idleTicks Ticks
	// lateness grows while a forwarded request is late.
	lateness     Ticks
	transferDebt time.Duration
}

// Advance moves the clock to runningTime, which omits the time for which this replica was stopped.
func (p *Pacemaker) Advance(now time.Time, runningTime time.Duration, wait Wait) {
	view, duration := &p.view, runningTime-p.runningTime
	p.runningTime = runningTime
	if p.IsTransferAllowed(wait.TransferAllowance) {
		view.transferDebt += duration
		return
	}
	// A transfer that continues beyond its allowance repays nothing.
	if wait.TransferAllowance == 0 {
		view.transferDebt = max(0, view.transferDebt-duration/transferDebtDecay)
	}
	if wait.Bottleneck == BottleneckSelf {
		return
	}
	deadlineLength := p.getDeadlineLength(now, wait.Bottleneck)
	step := convertToTicks(duration, deadlineLength)
	p.ticks += step
	if view.idleTime < wait.HeartbeatInterval {
		view.idleTime, view.idleTicks = view.idleTime+duration, view.idleTicks+step
	}
	var lateStep Ticks
	switch {
	case convertToTicks(wait.PrimaryDelay, deadlineLength) > lateTicks: // Any forward would be late.
		lateStep = step
	case wait.PrimaryDisk > ComputeTimeout(p.Disk): // Load slows the backups' disks too, so it does not explain this.
		lateStep = step
	case wait.HasForward:
		lateStep = min(step, max(0, p.ticks-wait.ForwardStart-lateTicks))
	}
	view.lateness = min(max(0, view.lateness+lateStep-(step-lateStep)/latenessDecay), maxLateTicks)
}

func convertToTicks(duration, deadlineLength time.Duration) Ticks {
	return Ticks(float64(duration) * float64(timeoutTicks) / float64(deadlineLength))
}

func (p *Pacemaker) getDeadlineLength(now time.Time, bottleneck Bottleneck) time.Duration {
	timeout, turnCount := p.GetTimeout(now), p.VoterCount+1
	switch bottleneck {
	case BottleneckLoad:
		return max(2*timeout, time.Duration(turnCount)*p.applyBackoff(p.getWorkTimeout(now)))
	case BottleneckQuorum:
		return time.Duration(turnCount) * timeout
	case BottleneckDisks, BottleneckTransfers:
		maxLength := MaxTimeout
		if bottleneck == BottleneckTransfers {
			maxLength += MaxTransferTime
		}
		return max(time.Duration(turnCount)*timeout, min(time.Duration(turnCount)*ComputeTimeout(p.MaxDisk), maxLength))
	default:
		return timeout
	}
}

// GetLateDelayUnderLoad returns how long a forwarded request can wait under BottleneckLoad before it is late.
func (p *Pacemaker) GetLateDelayUnderLoad(now time.Time) time.Duration {
	return time.Duration(float64(p.getDeadlineLength(now, BottleneckLoad)) * float64(lateTicks) / float64(timeoutTicks))
}

// GetTicks returns the clock.
func (p *Pacemaker) GetTicks() Ticks { return p.ticks }

// GetRunningTime returns that of the latest Advance.
func (p *Pacemaker) GetRunningTime() time.Duration { return p.runningTime }

// IsTransferAllowed reports whether the primary's transfers have taken less than allowance.
func (p *Pacemaker) IsTransferAllowed(allowance time.Duration) bool {
	return p.view.transferDebt < min(allowance, MaxTransferTime)
}

// StartView restarts both deadlines for a view that the replica enters.
func (p *Pacemaker) StartView(now time.Time) {
	// A view that ended at once, as for a closed connection, says nothing about the timeout.
	if !p.view.hasProgress && p.ticks-p.view.progressStart >= timeoutTicks/2 && p.GetTimeout(now) < MaxTimeout {
		p.failedViewCount++
	}
	p.view = viewState{progressStart: p.ticks}
	p.CancelCommitSample()
}

// RestartProgressDeadline takes a valid proposal for the empty window.
func (p *Pacemaker) RestartProgressDeadline() {
	p.view.progressStart, p.view.idleTime, p.view.idleTicks = p.ticks, 0, 0
}

// HandleCommit takes the new last committed block.
func (p *Pacemaker) HandleCommit(now time.Time, sequence uint64) {
	p.RestartProgressDeadline()
	p.view.hasProgress = true
	p.finishCommitSample(now, sequence)
}

// IsCommitSlow reports whether a block that still awaits its commit waits for the quorum and not for the primary.
func (p *Pacemaker) IsCommitSlow(now time.Time) bool {
	return p.ticks-p.view.progressStart > slowCommitTicks+convertToTicks(2*p.MinRoundTrip, p.GetTimeout(now))
}

// IsProgressOverdue reports that no block was committed for one timeout, beyond the time that the primary may stay idle.
func (p *Pacemaker) IsProgressOverdue() bool {
	return p.ticks-p.view.progressStart >= timeoutTicks+p.view.idleTicks
}

// IsInclusionOverdue reports that the primary has ignored one request for a timeout, or has kept proposing requests late.
func (p *Pacemaker) IsInclusionOverdue() bool { return p.view.lateness == maxLateTicks }
