package node

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/catchup"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// Execution waits while maxPendingCheckpointCount checkpoints are not durable yet. From
	// laggingCheckpointCount on, a primary throttles bulk requests, so that light ones need not wait.
	maxPendingCheckpointCount = 3
	laggingCheckpointCount    = 2
	// After a wait of stuckCheckpointDelay, as on a full disk, the replica prepares no further block and executes up to
	// maxStuckCheckpointCount. So a quorum reaches the last committed block, and can answer reads (C6).
	stuckCheckpointDelay    = 2 * time.Second
	maxStuckCheckpointCount = 6
	// recentCheckpointCount checkpoints stay pinned, so that f+1 members state a common one even
	// though they persist at different times.
	recentCheckpointCount = 3
	maxStatedDigestCount  = 32
)

// ErrStateDiverged reports that a correct member has another state than this replica (O6).
var ErrStateDiverged = errors.New("f+1 members state another digest for this replica's checkpoint")

type checkpointState struct {
	// pinned holds the durable checkpoints that peers can fetch, oldest first.
	pinned []*mvcc.Snapshot
	// retainedSequence is the last checkpoint that q members have stated. It outlasts their connections.
	retainedSequence uint64
	// digests is durable. It outlasts the pins, which a restart loses: a member that is ahead of the
	// others must still vouch for the checkpoint that they can serve.
	digests []*wire.Checkpoint
	earlier earlierCheckpoints
	// pending holds the frozen checkpoints that are not durable yet, oldest first.
	pending      []*mvcc.PendingCheckpoint
	isPersisting bool
	pacer        checkpointPacer
}

func (c *checkpointState) find(sequence uint64) *mvcc.Snapshot {
	if index := slices.IndexFunc(c.pinned, func(snapshot *mvcc.Snapshot) bool { return snapshot.Sequence == sequence }); index >= 0 {
		return c.pinned[index]
	}
	return nil
}

// getLatest returns nil before the first checkpoint.
func (c *checkpointState) getLatest() *mvcc.Snapshot {
	if len(c.pinned) == 0 {
		return nil
	}
	return c.pinned[len(c.pinned)-1]
}

func (c *checkpointState) getLatestSequence() uint64 {
	if len(c.pinned) == 0 {
		return 0
	}
	return c.pinned[len(c.pinned)-1].Sequence
}

// addSnapshot pins a checkpoint that has become durable, and remembers its digest.
func (c *checkpointState) addSnapshot(snapshot *mvcc.Snapshot) {
	c.pinned = append(c.pinned, snapshot)
	digest := &wire.Checkpoint{
		Sequence: snapshot.Sequence, StateDigest: snapshot.Digest[:], StoreVersion: snapshot.GetVersionNumber(),
	}
	// After the loss of the store's newest files, the replay saves checkpoints that precede the remembered ones.
	index, isKnown := slices.BinarySearchFunc(c.digests, digest, func(first, second *wire.Checkpoint) int {
		return cmp.Compare(first.Sequence, second.Sequence)
	})
	c.digests = slices.Clone(c.digests) // A record that is not written yet may refer to the slice.
	if !isKnown {
		c.digests = slices.Insert(c.digests, index, digest)
	} else if bytes.Equal(c.digests[index].StateDigest, digest.StateDigest) {
		c.digests[index] = digest
	}
	if len(c.digests) > maxStatedDigestCount {
		c.digests = slices.Delete(c.digests, 1, 2) // The first is the last that q members have stated.
	}
}

// buildStatements lists the pinned and the remembered checkpoints, oldest first.
func (c *checkpointState) buildStatements() []*wire.Checkpoint {
	var statements []*wire.Checkpoint
	for _, snapshot := range c.pinned {
		statements = append(statements, &wire.Checkpoint{Sequence: snapshot.Sequence, StateDigest: snapshot.Digest[:]})
	}
	for _, digest := range c.digests {
		if c.find(digest.Sequence) == nil {
			statements = append(statements, &wire.Checkpoint{Sequence: digest.Sequence, StateDigest: digest.StateDigest, IsReleased: true})
		}
	}
	slices.SortFunc(statements, func(first, second *wire.Checkpoint) int { return cmp.Compare(first.Sequence, second.Sequence) })
	return statements
}

func (n *Node) applyCheckpointLag() {
	count, execution := len(n.checkpoints.pending), &n.execution
	if execution.waitStartTime = cmp.Or(execution.waitStartTime, n.clock.Now); count < maxPendingCheckpointCount {
		execution.waitStartTime = time.Time{}
	}
	n.checkpoints.pacer.isAwaited.Store(count > 0 && n.isCheckpointAwaited())
	n.core.SetCheckpointLag(count >= laggingCheckpointCount)
	n.core.SetPreparesPaused(n.areCheckpointsStuck())
}

func (n *Node) areCheckpointsStuck() bool {
	startTime := n.execution.waitStartTime
	return !startTime.IsZero() && n.clock.IsDue(startTime.Add(stuckCheckpointDelay))
}

func (n *Node) hasRoomForCheckpoint() bool {
	count := len(n.checkpoints.pending)
	return count < maxPendingCheckpointCount || count < maxStuckCheckpointCount && n.areCheckpointsStuck()
}

// persistNextCheckpoint overwrites the durable checkpoint only after that one's digest is in the WAL.
func (n *Node) persistNextCheckpoint() {
	checkpoints := &n.checkpoints
	if n.repair.isCheckpointSuspended || n.isReplacingState() {
		return
	}
	if checkpoints.isPersisting || len(checkpoints.pending) == 0 {
		return
	}
	checkpoints.isPersisting = true
	checkpoint := checkpoints.pending[0]
	checkpoint.Pause = checkpoints.pacer.pauseCheckpoint
	n.outbox.RunAfterSync(func() {
		n.startJob(CheckpointLane, func() (func(), error) {
			snapshot, err := checkpoint.Persist()
			if errors.Is(err, mvcc.ErrCorrupt) {
				return func() { checkpoints.isPersisting, n.repair.isCheckpointSuspended = false, true }, nil
			} else if err != nil {
				return nil, fmt.Errorf("persist checkpoint %d: %w", checkpoint.Sequence, err)
			}
			return func() {
				checkpoints.isPersisting, checkpoints.pending = false, slices.Delete(checkpoints.pending, 0, 1)
				checkpoints.addSnapshot(snapshot)
				n.backups.recordSnapshot(n.self, snapshot, n.clock.Now)
				n.saveReplicaState()
				n.outbox.Notify(NoticeCheckpointSaved, n.self, "C2", fmt.Sprintf("sequence=%d digest=%s", snapshot.Sequence, snapshot.Digest))
			}, nil
		})
	})
}

// maintainCheckpoints runs with each periodic status.
func (n *Node) maintainCheckpoints() {
	n.checkStateDigests()
	n.releaseCheckpoints(recentCheckpointCount)
	n.reopenEarlierCheckpoint()
	n.backups.expireLease(n.clock.Now)

	latest := n.checkpoints.getLatestSequence()
	certified := n.getCertifiedSequence()
	for len(n.checkpoints.digests) > 0 && n.checkpoints.digests[0].Sequence < certified {
		n.checkpoints.digests = n.checkpoints.digests[1:]
	}
	n.probeWAL()
	n.compactLog(certified)
	n.truncateWAL(max(certified, min(latest, n.log.GetFirstDigestSequence())))
}

// getCertifiedSequence returns the last checkpoint that q members state, or this replica's latest if that is earlier.
// A later checkpoint does not count for an earlier one, which a snapshot may have skipped (C2).
func (n *Node) getCertifiedSequence() (certified uint64) {
	own := &wire.Status{Checkpoints: n.checkpoints.buildStatements()}
	staters := map[uint64]quorum.MemberSet{}
	for member, status := range n.core.IterateDurableStatuses(own) {
		for _, statement := range status.Checkpoints {
			members := staters[statement.GetSequence()]
			members.Add(member)
			if staters[statement.GetSequence()] = members; members.GetCount() >= n.members.GetQuorumSize() {
				certified = max(certified, statement.GetSequence())
			}
		}
	}
	return min(certified, n.checkpoints.getLatestSequence())
}

func (n *Node) checkStateDigests() {
	for _, snapshot := range n.checkpoints.pinned {
		contradictionCount, laterListCount := 0, 0
		for _, status := range n.core.GetCountedStatuses() {
			if digest := catchup.FindStatement(status, snapshot.Sequence).GetStateDigest(); digest != nil && !bytes.Equal(digest, snapshot.Digest[:]) {
				contradictionCount++
				if status.MemberListVersion > n.getEpoch().Version {
					laterListCount++
				}
			}
		}
		if threshold := n.getContradictionThreshold(); contradictionCount >= threshold {
			cause := ErrStateDiverged
			if laterListCount >= threshold { // A Byzantine member alone must not decide that the disk is moved aside.
				cause = ErrForked
			}
			n.fail(fmt.Errorf("%w: sequence=%d digest=%s", cause, snapshot.Sequence, snapshot.Digest))
		}
	}
}

// releaseCheckpoints unpins all but the newest keptCount checkpoints, unless a peer is fetching them. The last one
// that q members state stays too: if more than f are suspended there, the cluster waits for their repair (C7).
func (n *Node) releaseCheckpoints(keptCount int) {
	n.checkpoints.retainedSequence = max(n.checkpoints.retainedSequence, n.getCertifiedSequence())
	pinned := n.checkpoints.pinned
	var kept []*mvcc.Snapshot
	for index, snapshot := range pinned {
		isCertified := snapshot.Sequence == n.checkpoints.retainedSequence || n.checkpoints.mayBeCertified(snapshot.Sequence)
		isNeeded := len(pinned)-index <= keptCount || isCertified || n.isLeased(snapshot.Sequence)
		// A peer's copy replaces a damaged checkpoint of the same sequence number.
		if isReplaced := index+1 < len(pinned) && pinned[index+1].Sequence == snapshot.Sequence; isNeeded && !isReplaced {
			kept = append(kept, snapshot)
			continue
		}
		// On this lane, the release follows every read of the snapshot.
		n.startJob(TransferLane, func() (func(), error) {
			snapshot.Release()
			return func() {}, nil
		})
	}
	n.checkpoints.pinned = kept
}
