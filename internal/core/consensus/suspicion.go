package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/pacemaker"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

const minSuspicionPeriod = time.Second

// primaryMonitor is what a backup has observed of the current view's primary. It spans epochs.
type primaryMonitor struct {
	// bottleneck is the result of Core.findBottleneck at the last step.
	bottleneck pacemaker.Bottleneck
	// fullBlockTime is when this replica last prepared a full block.
	fullBlockTime time.Time
	// marginalSequence is the last prepared block whose time other correct members may refuse (O8).
	marginalSequence uint64
	forwarder        forwarder
	transfers        primaryTransfers

	// A suspicion ends unless its cause persists. Otherwise unrelated suspicions of single members
	// would add up over time to a view change.
	causeTime      time.Time
	hasEquivocated bool
}

func (c *Core) restartMonitor() {
	c.advancePacemaker()
	c.pacemaker.StartView(c.Clock.Now)
	c.monitor = primaryMonitor{}
}

// advancePacemaker accounts for the time since its last call, and returns the pacemaker's clock.
func (c *Core) advancePacemaker() pacemaker.Ticks {
	runningTime := c.Clock.getRunningTime()
	if runningTime <= c.pacemaker.GetRunningTime() {
		return c.pacemaker.GetTicks()
	}
	wait := pacemaker.Wait{Bottleneck: c.monitor.bottleneck, TransferAllowance: c.getTransferAllowance()}
	// That far behind, the replica gets no proposal, and cannot tell which of its requests the primary has ordered.
	isReplaying := c.logFetchSequence > c.head.Sequence+holdBlockCount
	if c.signer == nil || c.isPaused || c.isBacklogFull() || c.arePreparesPaused || isReplaying {
		wait.Bottleneck = pacemaker.BottleneckSelf
	}
	if c.voting.hasTip && !c.isAwaitingCommit() {
		wait.HeartbeatInterval = c.getHeartbeatInterval()
	}
	if forwarded := c.monitor.forwarder.entries; len(forwarded) > 0 {
		wait.HasForward, wait.ForwardStart = true, forwarded[0].forwardStart
	}
	if primary := &c.peers[c.getPrimary()]; len(c.queue.entries) > 0 && c.queue.largeRequestBytes == 0 {
		wait.PrimaryDelay = primary.linkDelay
		// The reported latency includes execution, which need not delay proposals. A forward shows that something does.
		if wait.HasForward {
			wait.PrimaryDisk = min(max(0, time.Duration(primary.status.GetDiskLatencyNs())), pacemaker.MaxTimeout)
			wait.PrimaryDelay += wait.PrimaryDisk
		}
	}
	c.pacemaker.Advance(c.Clock.Now, runningTime, wait)
	return c.pacemaker.GetTicks()
}

// findBottleneck returns what a correct primary may be waiting for.
func (c *Core) findBottleneck() pacemaker.Bottleneck {
	isCommitSlow := c.isAwaitingCommit() && c.pacemaker.IsCommitSlow(c.Clock.Now)
	switch {
	case isCommitSlow && c.monitor.marginalSequence <= c.head.Sequence:
		// Every correct member can fetch the block from this replica and will accept it (O7), or proves an equivocation.
		if c.CountMembers(func(status *wire.Status) bool { return status.RequestedView > c.voting.view }) == 0 {
			return pacemaker.BottleneckTransfers
		}
		return pacemaker.BottleneckDisks
	case isCommitSlow || !c.isEpochOpen():
		return pacemaker.BottleneckQuorum
	case c.isSaturated() || c.hasFullBlocks():
		return pacemaker.BottleneckLoad
	default:
		return pacemaker.BottleneckPrimary
	}
}

func (c *Core) isSaturated() bool { return c.IsSaturated != nil && c.IsSaturated() }

// hasFullBlocks reports that full blocks are being ordered or executed, or wait ahead of the oldest timed request.
// A queue that has grown behind a small request shows no load, because a stalled primary causes one too.
func (c *Core) hasFullBlocks() bool {
	queueCost := c.queue.cost
	if forwarded := c.monitor.forwarder.entries; len(forwarded) > 0 && forwarded[0].getLargeBytes() == 0 {
		queueCost = min(queueCost, forwarded[0].arrivalQueueCost)
	}
	// Requests stay queued while their proposal and votes cross the network. A primary that delays its proposals adds to
	// those, and must not make that count as a load.
	queueCost -= min(c.getRoundTripCost(), c.queue.cost-c.queue.largeRequestBytes)
	return max(queueCost, c.backlog.cost) >= operation.FullBlockCost || c.Clock.Now.Sub(c.monitor.fullBlockTime) < c.GetBaseTimeout()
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
	if c.signer == nil || c.IsPrimary() {
		return
	}
	switch failure := c.findPrimaryFailure(); {
	case failure != "":
		c.suspectPrimary("V4", failure)
	case c.pacemaker.IsInclusionOverdue():
		c.suspectPrimary("V5", "it keeps forwarded requests waiting")
	case c.pacemaker.IsProgressOverdue():
		c.suspectPrimary("V4", "no block was committed within the timeout")
	}
}

// findPrimaryFailure returns why the primary cannot meet any deadline, or "".
func (c *Core) findPrimaryFailure() string {
	primary := &c.peers[c.getPrimary()]
	status := primary.status
	isStaying := func(status *wire.Status) bool { return status != nil && !status.IsLeaving }
	switch {
	case primary.isDisconnected:
		return "its connection closed"
	case !membership.CanVote(c.epoch.GetMemberKeys(c.getPrimary())):
		return "it has no signing key"
	case status.GetIsRecovering():
		return "it is recovering"
	case status.GetIsLeaving() && slices.ContainsFunc(c.statuses, isStaying):
		return "it is about to stop"
	case status.GetIsRestartedPrimary() && status.Epoch == c.epoch.Number && status.View == c.voting.view:
		return "it has restarted"
	case time.Duration(status.GetDiskLatencyNs()) >= pacemaker.MaxTimeout && pacemaker.ComputeTimeout(c.pacemaker.Total) < pacemaker.MaxTimeout:
		return "its disk hangs"
	case c.getSilence(c.getPrimary()) >= c.getMaxPrimarySilence():
		return "it has sent nothing within the timeout"
	default:
		return ""
	}
}

// observeProposal takes a valid proposal that this replica is about to prepare.
func (c *Core) observeProposal(block *operation.Block) {
	if !c.isAwaitingCommit() {
		c.pacemaker.RestartProgressDeadline()
	}
	if block.IsFull() {
		c.monitor.fullBlockTime = c.Clock.Now
	}
	if c.Clock.GetWallTime().Sub(time.Unix(0, block.Time)).Abs() > c.MaxClockSkew/2 {
		c.monitor.marginalSequence = block.Sequence
	}
}
