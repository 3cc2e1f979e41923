package node

import (
	"cmp"
	"slices"

	"github.com/rivenmoor/heptad/internal/base/orderstat"
	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// This file implements the retention invariant (C10): a replica keeps every checkpoint, statement and block from its
// retention floor on, and raises that floor only to a point that no lagging member needs to go below.

const (
	// recentCheckpointCount checkpoints stay pinned below the floor too, so that a member's first request finds one.
	recentCheckpointCount = 3
	// A voter lacks at most maxUnsavedCheckpointCount checkpoints of the blocks that it has executed, and executes
	// within a window of the blocks that it prepares (O1). The correct voters of a replica's head have therefore saved a
	// checkpoint that is not further back, whatever the others state. That bounds the retention.
	maxUnsavedCheckpointCount  = maxStuckCheckpointCount + 1
	maxRetainedCheckpointCount = consensus.MaxUnexecutedBlockCount + maxUnsavedCheckpointCount + 1
	// maxRetainedLogFactor times Limits.RetainedLogBytes exceeds the size of that window and those checkpoint intervals.
	maxRetainedLogFactor = 4
)

// applyRetention raises the floor, and releases what precedes it.
func (n *Node) applyRetention() {
	checkpoints := &n.checkpoints
	checkpoints.floor = max(checkpoints.floor, n.findSavedSequence(), n.findRetentionLimit())
	n.releaseCheckpoints(recentCheckpointCount)
	checkpoints.digests = slices.DeleteFunc(slices.Clone(checkpoints.digests), checkpoints.isObsolete)
	sequence := min(checkpoints.floor, checkpoints.getLatestSequence())
	n.compactLog(sequence)
	n.truncateWAL(sequence)
}

// findSavedSequence returns the highest sequence number at or after which c correct members have saved a checkpoint.
func (n *Node) findSavedSequence() uint64 {
	latestSequences := make([]uint64, len(n.core.GetCountedStatuses()))
	own := &wire.Status{Checkpoints: n.checkpoints.buildStatements()}
	for member, status := range n.core.IterateDurableStatuses(own) {
		for _, statement := range status.Checkpoints {
			if !statement.IsReleased {
				latestSequences[member] = max(latestSequences[member], statement.Sequence)
			}
		}
	}
	return orderstat.SelectKthHighest(latestSequences, n.members.GetCertificationSize())
}

// findRetentionLimit returns a checkpoint that c correct members have reached because they voted for the head, or 0.
func (n *Node) findRetentionLimit() (sequence uint64) {
	digests := n.checkpoints.digests
	for index := 1; index < len(digests); index++ {
		later := digests[index:]
		isBeyondWindow := len(later) > maxUnsavedCheckpointCount &&
			later[maxUnsavedCheckpointCount].Sequence+consensus.MaxUnexecutedBlockCount <= n.execution.head.Sequence
		if isBeyondWindow || n.log.EstimateStorageAfter(digests[index-1].Sequence) > n.getMaxLogBytes() {
			sequence = digests[index].Sequence
		}
	}
	return sequence
}

func (n *Node) getMaxLogBytes() int {
	return maxRetainedLogFactor * max(n.limits.RetainedLogBytes, DefaultLimits().RetainedLogBytes)
}

// isObsolete reports whether the replica need not state a checkpoint any more.
func (c *checkpointState) isObsolete(checkpoint *wire.Checkpoint) bool {
	return checkpoint.Sequence < c.floor && c.find(checkpoint.Sequence) == nil
}

// releaseCheckpoints unpins the checkpoints below the floor, except the newest keptCount and those that a peer fetches.
func (n *Node) releaseCheckpoints(keptCount int) {
	checkpoints := &n.checkpoints
	pinned := checkpoints.pinned
	checkpoints.pinned = nil
	for index, snapshot := range pinned {
		isNeeded := snapshot.Sequence >= checkpoints.floor || len(pinned)-index <= keptCount || n.isLeased(snapshot.Sequence)
		// A peer's copy replaces a damaged checkpoint of the same sequence number.
		isReplaced := index+1 < len(pinned) && pinned[index+1].Sequence == snapshot.Sequence
		if isNeeded && !isReplaced {
			checkpoints.pinned = append(checkpoints.pinned, snapshot)
		} else {
			checkpoints.unpinned = append(checkpoints.unpinned, snapshot)
		}
	}
	if checkpoints.isReleasing || len(checkpoints.unpinned) == 0 {
		return
	}
	// On this lane, a release follows every read of the snapshot. With one job at a time, releases cannot fill the lane.
	unpinned := checkpoints.unpinned
	checkpoints.unpinned, checkpoints.isReleasing = nil, true
	n.startTransferJob(func() (func(), error) {
		releaseSnapshots(unpinned)
		return func() { checkpoints.isReleasing = false }, nil
	})
}

func releaseSnapshots(snapshots []*mvcc.Snapshot) {
	for _, snapshot := range snapshots {
		snapshot.Release()
	}
}

// echoCheckpoints also states each later checkpoint that c members state. So once any member finds a checkpoint
// certified, and skips the blocks before it, every lagging member will find it certified too (C2).
func (n *Node) echoCheckpoints() {
	checkpoints := &n.checkpoints
	minSequence := max(checkpoints.floor, checkpoints.getLatestSequence()+1)
	minNewSequence := minSequence
	if !n.mustReplaceState() { // The replica is about to save those that it has committed.
		minNewSequence = max(minSequence, n.core.GetHead().Sequence+1)
	}
	echoes := append(slices.Clone(checkpoints.echoes), n.fetcher.ListConfirmedCheckpoints(minNewSequence)...)
	echoes = slices.DeleteFunc(echoes, func(echo *wire.Checkpoint) bool { return echo.Sequence < minSequence })
	echoes = sortCheckpoints(echoes)
	echoes = echoes[max(0, len(echoes)-maxRetainedCheckpointCount):]
	hasNewEcho := slices.ContainsFunc(echoes, func(echo *wire.Checkpoint) bool {
		return !slices.Contains(checkpoints.echoes, echo)
	})
	if hasNewEcho {
		checkpoints.echoes = echoes
		n.saveStatements()
	}
}

// sortCheckpoints orders checkpoints by sequence number, and keeps the first entry of each.
func sortCheckpoints(checkpoints []*wire.Checkpoint) []*wire.Checkpoint {
	slices.SortStableFunc(checkpoints, func(first, second *wire.Checkpoint) int {
		return cmp.Compare(first.Sequence, second.Sequence)
	})
	return slices.CompactFunc(checkpoints, func(first, second *wire.Checkpoint) bool {
		return first.Sequence == second.Sequence
	})
}

// loadStatements takes the last ReplicaState of the WAL, which may be nil.
func (c *checkpointState) loadStatements(saved *wire.ReplicaState) {
	c.digests, c.echoes = saved.GetCheckpoints(), saved.GetEchoedCheckpoints()
	c.statements = sortCheckpoints(slices.Concat(c.digests, c.echoes))
}

func (n *Node) saveStatements() {
	n.saveReplicaState()
	n.publishStatements()
}

// publishStatements states the logged digests and echoes once they are synced, because other members release their own
// data in reliance on a statement. A rebuild writes no record, and reports that its disk is in doubt.
func (n *Node) publishStatements() {
	checkpoints := &n.checkpoints
	statements := sortCheckpoints(slices.Concat(checkpoints.digests, checkpoints.echoes))
	if n.rebuild != nil {
		checkpoints.statements = statements
	} else if !slices.Equal(statements, checkpoints.statements) {
		n.outbox.RunAfterSync(func() { checkpoints.statements = statements })
	}
}

// buildStatements lists the checkpoints for a status, oldest first.
func (c *checkpointState) buildStatements() (statements []*wire.Checkpoint) {
	for _, checkpoint := range c.statements {
		if !c.isObsolete(checkpoint) {
			statements = append(statements, &wire.Checkpoint{
				Sequence: checkpoint.Sequence, StateDigest: checkpoint.StateDigest, IsReleased: c.find(checkpoint.Sequence) == nil,
			})
		}
	}
	return statements
}
