package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// These durations are on the monitor's clock, on which the timeout is always minTimeout. A request that the
// primary ignores is forwarded, becomes late and raises a suspicion within one timeout (V5).
const (
	forwardDelay = minTimeout / 5
	lateDelay    = minTimeout * 2 / 5
	maxLateTime  = minTimeout - forwardDelay - lateDelay
	// lateTimeDecay is how many times more slowly late time is forgotten than it accrues.
	lateTimeDecay = 8
	// silenceTimeouts covers the transfer of a full block on a slow link.
	silenceTimeouts = 4

	minSuspicionPeriod = time.Second
)

// primaryMonitor decides whether to suspect the current view's primary (V4, V5). Its timers span
// epochs.
type primaryMonitor struct {
	// elapsed is the monitor's clock: the time for which the primary answers. It was last advanced at
	// runningTime, a reading of Clock.getRunningTime.
	elapsed, runningTime time.Duration
	// progressStart is when the view began, the last block was committed, or the empty window got a block.
	progressStart time.Duration
	hasProgress   bool
	// heartbeatWait is the running time spent waiting for the next block, up to the heartbeat interval, which
	// must not grow with the timeout. heartbeatElapsed is the same on the monitor's clock.
	heartbeatWait, heartbeatElapsed time.Duration
	// fullBlockTime is when this replica last prepared a full block in this view.
	fullBlockTime time.Time
	// isBusy is the result of Core.isClusterBusy at the last step.
	isBusy bool

	// forwarded holds the unproposed requests that this replica has forwarded, oldest first. lateTime grows
	// while one of them is late.
	forwarded  []*queueEntry
	lateTime   time.Duration
	nextSource int
	scanTime   time.Time
	transfers  primaryTransfers

	// A suspicion ends unless its cause persists. Otherwise unrelated suspicions of single members
	// would add up over time and depose a correct primary.
	causeTime      time.Time
	hasEquivocated bool
}

func (c *Core) restartMonitor() {
	elapsed := c.measureElapsed()
	// A view that was skipped at once, as for a closed connection, says nothing about the timeout.
	if !c.monitor.hasProgress && elapsed-c.monitor.progressStart >= minTimeout/2 && c.GetTimeout() < maxTimeout {
		c.timeout.failedViewCount++
	}
	c.monitor = primaryMonitor{elapsed: elapsed, runningTime: c.monitor.runningTime, progressStart: elapsed}
	c.timeout.sampledSequence = 0
}

// measureElapsed advances the monitor's clock. It is slower in proportion to the timeout, so it follows
// the latency of the peers, and n+1 times slower still while the cluster is busy, since a request then
// waits for a turn among n companies. It stands only while this replica itself cannot follow, and for a
// bounded time while a proposal arrives, so every bound on the primary is one in time.
func (c *Core) measureElapsed() time.Duration {
	monitor, runningTime := &c.monitor, c.Clock.getRunningTime()
	step := runningTime - monitor.runningTime
	if step <= 0 {
		return monitor.elapsed
	}
	c.chargeTransferTime(step)
	runningStep := step
	step = time.Duration(float64(step) * float64(minTimeout) / float64(c.GetTimeout()))
	switch {
	case c.signer == nil || c.isPaused || c.isBacklogFull() || c.arePreparesPaused || c.IsReceivingProposal():
		step = 0
	case monitor.isBusy:
		step /= time.Duration(c.members.GetVoterCount() + 1)
	}
	monitor.elapsed, monitor.runningTime = monitor.elapsed+step, runningTime
	if step > 0 && c.voting.hasTip && !c.isAwaitingCommit() && monitor.heartbeatWait < c.getHeartbeatInterval() {
		monitor.heartbeatWait, monitor.heartbeatElapsed = monitor.heartbeatWait+runningStep, monitor.heartbeatElapsed+step
	}
	lateStep := time.Duration(0)
	if len(monitor.forwarded) > 0 && !c.isForwardInTransit() {
		lateStep = min(step, max(0, monitor.elapsed-monitor.forwarded[0].forwardStart-lateDelay))
	}
	monitor.lateTime = min(max(0, monitor.lateTime+lateStep-(step-lateStep)/lateTimeDecay), maxLateTime)
	return monitor.elapsed
}

// isClusterBusy reports that a correct primary may be waiting too: for the transfer or execution of full
// blocks, for the outcome of membership commands, for a slow quorum, or for CPU.
func (c *Core) isClusterBusy() bool {
	hasFullBlocks := max(c.queue.cost, c.backlog.cost) >= operation.FullBlockCost || c.Clock.Now.Sub(c.monitor.fullBlockTime) < c.GetBaseTimeout()
	return hasFullBlocks || c.IsSaturated != nil && c.IsSaturated() || !c.isEpochOpen() || c.isAwaitingCommit() && c.monitor.elapsed-c.monitor.progressStart > forwardDelay
}

// isAwaitingCommit reports that this replica has prepared a block of this view above its head.
func (c *Core) isAwaitingCommit() bool {
	return c.voting.hasPreparedAnchor && c.voting.anchor.Sequence > c.head.Sequence
}

func (c *Core) isSuspecting() bool {
	return c.monitor.hasEquivocated || !c.Clock.IsDue(c.monitor.causeTime.Add(max(minSuspicionPeriod, 2*c.GetTimeout())))
}

func (c *Core) suspectPrimary(rule, reason string) {
	if !c.isSuspecting() {
		c.Outbox.Notify(NoticePrimarySuspected, c.getPrimary(), rule, fmt.Sprintf("view=%d: %s", c.voting.view, reason))
	}
	c.monitor.causeTime = c.Clock.Now
}

// monitorPrimary raises a suspicion if the primary cannot work, commits nothing (V4) or keeps requests waiting (V5).
func (c *Core) monitorPrimary() {
	if c.signer == nil || c.isPrimary() {
		return
	}
	primary, monitor := &c.peers[c.getPrimary()], &c.monitor
	// A member that failed together with the previous primary gets no timeout of its own.
	maxStall, maxSilence := minTimeout, c.GetBaseTimeout()
	if len(c.queue.entries) == 0 {
		maxSilence += IdleStatusInterval
	}
	if c.voting.hasTip {
		maxSilence = silenceTimeouts * c.GetTimeout()
		if !c.isAwaitingCommit() {
			maxStall += monitor.heartbeatElapsed
		}
	}
	// A primary that has failed also keeps requests waiting, but the notice must not report it as a censor.
	if monitor.lateTime == maxLateTime {
		maxSilence = min(maxSilence, c.GetTimeout()*3/4)
	}
	switch {
	case primary.isDisconnected:
		c.suspectPrimary("V4", "its connection closed")
	case !membership.CanVote(c.epoch.GetMemberKeys(c.getPrimary())):
		c.suspectPrimary("V4", "it has no signing key")
	case primary.status.GetIsRecovering():
		c.suspectPrimary("V4", "it is recovering")
	case primary.status.GetIsLeaving() && slices.ContainsFunc(c.statuses, func(status *wire.Status) bool { return status != nil && !status.IsLeaving }):
		c.suspectPrimary("V4", "it is about to stop")
	case primary.status.GetIsRestartedPrimary() && primary.status.Epoch == c.epoch.Number && primary.status.View == c.voting.view:
		c.suspectPrimary("V4", "it has restarted")
	case time.Duration(primary.status.GetDiskLatencyNs()) >= maxTimeout && computeTimeout(c.timeout.statedLatency) < maxTimeout:
		c.suspectPrimary("V4", "its disk hangs")
	case primary.status != nil && c.Clock.getRunningTime()-primary.messageTime >= maxSilence:
		c.suspectPrimary("V4", "it has sent nothing within the timeout")
	case monitor.lateTime == maxLateTime:
		c.suspectPrimary("V5", "it keeps forwarded requests waiting")
	case primary.status == nil && c.Clock.getRunningTime()-primary.messageTime >= c.GetBaseTimeout()+IdleStatusInterval:
		c.suspectPrimary("V4", "it has not been heard within the timeout")
	case monitor.elapsed-monitor.progressStart >= maxStall:
		c.suspectPrimary("V4", "no block was committed within the timeout")
	}
}

// observeProposal takes a valid proposal that this replica is about to prepare.
func (c *Core) observeProposal(block *operation.Block) {
	if !c.isAwaitingCommit() {
		c.monitor.progressStart = c.monitor.elapsed
	}
	if block.IsFull() {
		c.monitor.fullBlockTime = c.Clock.Now
	}
}

func (c *Core) handleEquivocation(member int, proof *wire.Equivocation) {
	first, second := proof.GetFirst(), proof.GetSecond()
	if c.monitor.hasEquivocated || first.GetBallot().GetEpoch() != c.epoch.Number || first.GetBallot().GetView() != c.voting.view ||
		!c.verifyVote(member, first, wire.Phase_PHASE_PREPARE) || !c.verifyVote(member, second, wire.Phase_PHASE_PREPARE) {
		return
	}
	if int(first.Member) != c.getPrimary() || second.Member != first.Member ||
		compareSigningOrder(first.Ballot, second.Ballot) != 0 || getBallotBlock(first.Ballot) == getBallotBlock(second.Ballot) {
		c.Outbox.Reject(member, "V4", errors.New("the votes are not two conflicting proposals of the primary"))
		return
	}
	c.reportEquivocation(&wire.PeerMessage{Body: &wire.PeerMessage_Equivocation{Equivocation: &wire.Equivocation{First: copyVote(first), Second: copyVote(second)}}})
}

// reportEquivocation suspects the primary for the rest of its view and passes the proof on (V4).
func (c *Core) reportEquivocation(proof ...*wire.PeerMessage) {
	c.monitor.hasEquivocated = true
	c.Outbox.Notify(NoticeEquivocation, c.getPrimary(), "V4", fmt.Sprintf("it signed conflicting proposals in epoch=%d view=%d", c.epoch.Number, c.voting.view))
	// A replica that lags may take a retired key, which anyone may have stolen, for the primary's.
	if !c.hasEnded && c.isEpochCurrent() {
		notice := &c.Outbox.Notices[len(c.Outbox.Notices)-1]
		notice.Proof, notice.SignerKey = buildEquivocationProof(proof), string(c.epoch.GetActiveKey(c.getPrimary()))
	}
	for _, message := range proof {
		c.Outbox.broadcastAfterSync(message)
	}
}

// isEpochCurrent reports that q members, this replica included, state no later epoch.
func (c *Core) isEpochCurrent() bool {
	count := 1
	for _, status := range c.statuses {
		if status != nil && status.Epoch <= c.epoch.Number {
			count++
		}
	}
	return count >= c.members.GetQuorumSize()
}
