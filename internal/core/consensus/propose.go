package consensus

import (
	"cmp"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// proposeBlock proposes the next block if this replica is the primary and the window has room (O1).
func (c *Core) proposeBlock() {
	if !c.IsPrimary() || c.IsRestartedPrimary() {
		return
	}
	c.updatePipelineShares()
	window, canExtend := c.getWindow()
	if !canExtend || !c.voting.hasPreparedAnchor || !c.hasRoomForChild(window) || !c.isProposalDue(len(window)) || c.isPipelineFull(window) {
		return
	}
	header := operation.BlockHeader{
		Rules:    c.getChildRules(window),
		Epoch:    c.epoch.Number,
		Sequence: c.voting.anchor.Sequence + 1,
		Parent:   c.voting.anchor.Digest,
		Time:     c.chooseBlockTime(c.getLastBlockTime(window)),
	}
	block := operation.NewBlock(header, c.queue.takeBatch(c.Clock.Now, &c.round.shares))
	c.storeBlock(block)
	c.voting.anchor = getBlockReference(block)
	c.round.lastProposalTime, c.round.lastRequestCount = c.Clock.Now, len(block.Requests)
	vote := c.prepareAnchor([]*operation.Block{block})
	c.round.proposals[block.Sequence] = &proposal{Vote: vote}
	c.rememberVote(vote, nil)
	encoder := c.newProposalEncoder(vote, block)
	// The proposal counts as a PREPARE, so a restart must find the block and refuse the reads that it could change (W7).
	c.Outbox.RunAfterSync(func() { c.sendProposal(encoder) })
}

// sendProposal leaves out the members that fetch the log from too far behind to hold the block. They would discard it
// and fetch it again, so their links would need more than twice the rate of the writes (O9).
func (c *Core) sendProposal(encoder *proposalEncoder) {
	sequence := encoder.block.Sequence
	for _, member := range c.Outbox.recipients {
		status := c.peers[member].status
		canHold := status.GetLogFetchSequence() == 0 || sequence-min(sequence, status.CommittedSequence) <= holdBlockCount
		if canHold && !status.GetHasLogBacklog() {
			c.Outbox.Send(member, c.encodeProposal(encoder, member))
		}
	}
}

// IsRestartedPrimary reports that this replica cannot propose in its view, since it may have signed blocks above
// its anchor that it does not remember.
func (c *Core) IsRestartedPrimary() bool {
	return c.IsPrimary() && c.voting.anchor.Sequence < c.voting.highestSequence
}

// isProposalDue delays no request while requests arrive one at a time.
// Otherwise blocks are spaced, because each costs as much as several writes.
func (c *Core) isProposalDue(windowLength int) bool {
	switch {
	case !c.queue.hasWaitingRequests(&c.round.shares):
		return windowLength == 0 && c.isHeartbeatDue()
	case c.queue.hasFullBatch(&c.round.shares):
		return true
	case windowLength == 0 && c.round.lastRequestCount <= 1:
		return true
	default:
		return c.Clock.IsDue(c.round.lastProposalTime.Add(c.getPipelineInterval()))
	}
}

// SetNextTimerTime sets the log time at which the state has work to do, such as the expiry of a value.
func (c *Core) SetNextTimerTime(timeNs int64) { c.nextTimerTime = timeNs }

// getHeartbeatInterval returns the longest time between two blocks of a correct primary.
func (c *Core) getHeartbeatInterval() time.Duration {
	return max(minHeartbeatInterval, c.MaxClockSkew/heartbeatsPerSkew)
}

// isHeartbeatDue advances log time promptly only where that changes an answer.
func (c *Core) isHeartbeatDue() bool {
	lastTime := c.round.lastProposalTime
	timerDelay := time.Unix(0, c.nextTimerTime).Sub(c.Clock.ConvertToWallTime(lastTime))
	return c.Clock.IsDue(lastTime.Add(min(max(minHeartbeatInterval, timerDelay), c.getHeartbeatInterval())))
}

// isPipelineFull keeps a flood in the fair queue, where other requests overtake it, instead of in blocks,
// where they cannot.
func (c *Core) isPipelineFull(window []*operation.Block) bool {
	room := c.getPipelineCost() - sumCosts(window)
	if c.backlog.cost < room {
		return false
	}
	return sumCosts(c.backlog.blocks[c.findAnsweredSequence()-c.executedSequence:]) >= room
}

func (c *Core) getPipelineCost() int { return min(pipelineCost+c.getRoundTripCost(), windowCost) }

// getRoundTripCost returns the cost of the requests that fill the network's round trip.
func (c *Core) getRoundTripCost() int {
	return int(c.pacemaker.MinRoundTrip.Milliseconds()) * pipelineCostPerMillisecond
}

// findAnsweredSequence returns the last committed block that delays no receipt, because this replica or a
// quorum of others has executed it.
func (c *Core) findAnsweredSequence() uint64 {
	executedByOthers := c.FindKthHighest(c.members.GetQuorumSize(), 0, (*wire.Status).GetExecutedSequence)
	return min(max(executedByOthers, c.executedSequence), c.head.Sequence)
}

// getPipelineInterval gives busy replicas fewer, larger blocks, and lets the window span a commit on a
// slow network.
func (c *Core) getPipelineInterval() time.Duration {
	coreCount := min(cmp.Or(c.CoreCount, pipelineCoreCount), pipelineCoreCount)
	extraInterval := minPipelineInterval*pipelineCoreCount/time.Duration(coreCount) - minPipelineInterval
	if extraInterval > 0 && c.isSaturated() {
		extraInterval *= 2
	}
	networkInterval := max(c.pacemaker.MinRoundTrip/blocksPerRoundTrip, 4*c.pacemaker.Total/windowBlockCount)
	return max(minPipelineInterval+extraInterval, min(c.pacemaker.Disk/2, maxDiskPipelineInterval), networkInterval)
}
