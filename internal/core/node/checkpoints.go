package node

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/catchup"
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
)

// ErrStateDiverged reports that a correct member has another state than this replica (O6).
var ErrStateDiverged = errors.New("f+1 members state another digest for this replica's checkpoint")

type checkpointState struct {
	// pinned holds the durable checkpoints that peers can fetch, oldest first.
	pinned []*mvcc.Snapshot
	// unpinned holds those that wait for their release. isReleasing reports a job that releases earlier ones.
	unpinned    []*mvcc.Snapshot
	isReleasing bool
	// floor is the retention floor (C10). It can exceed the latest checkpoint of a replica that lags.
	floor uint64
	// digests lists the saved checkpoints, and echoes later ones that c members state. Both are in the WAL, and are
	// replaced instead of modified, because a record that is not written yet may refer to them.
	digests, echoes []*wire.Checkpoint
	// statements lists both, as far as they are synced.
	statements []*wire.Checkpoint
	earlier    earlierCheckpoints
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
	c.digests = slices.Clone(c.digests)
	if !isKnown {
		c.digests = slices.Insert(c.digests, index, digest)
	} else if bytes.Equal(c.digests[index].StateDigest, digest.StateDigest) {
		c.digests[index] = digest
	}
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
	checkpoint.IsUrgent = checkpoint.IsUrgent || n.isFarBehind()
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
				n.saveStatements()
				n.outbox.Notify(NoticeCheckpointSaved, n.self, "C2", fmt.Sprintf("sequence=%d digest=%s", snapshot.Sequence, snapshot.Digest))
			}, nil
		})
	})
}

// maintainCheckpoints runs with each periodic status.
func (n *Node) maintainCheckpoints() {
	n.checkStateDigests()
	n.applyRetention()
	n.echoCheckpoints()
	n.reopenEarlierCheckpoint()
	n.backups.expireLease(n.clock.Now)
	n.probeWAL()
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
		if threshold := n.members.GetConfirmationSize(); contradictionCount >= threshold {
			cause := ErrStateDiverged
			if laterListCount >= threshold { // A Byzantine member alone must not decide that the disk is moved aside.
				cause = ErrForked
			}
			n.fail(fmt.Errorf("%w: sequence=%d digest=%s", cause, snapshot.Sequence, snapshot.Digest))
		}
	}
}
