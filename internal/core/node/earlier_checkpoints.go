package node

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/core/catchup"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// earlierCheckpoints describes the checkpoints that the previous process had pinned. A lagging member may have enough
// statements for no later one (C2), so the store keeps them until the retention floor reaches endSequence.
type earlierCheckpoints struct {
	// endSequence is the durable checkpoint at the start.
	endSequence uint64
	// attemptedSequences lists those that a job has opened, or has failed to open.
	attemptedSequences []uint64
}

// isRetainedEarlier reports whether sequence is from the previous process, and not below the retention floor (C10).
func (c *checkpointState) isRetainedEarlier(sequence uint64) bool {
	return c.floor <= sequence && sequence < c.earlier.endSequence
}

// reopenEarlierCheckpoint pins an earlier checkpoint once a member could install it. Each costs a copy of the index.
func (n *Node) reopenEarlierCheckpoint() {
	checkpoints := &n.checkpoints
	if checkpoints.floor >= checkpoints.earlier.endSequence {
		n.database.ReleaseEarlierSnapshots()
		return
	}
	for _, entry := range checkpoints.digests {
		isCandidate := checkpoints.isRetainedEarlier(entry.Sequence) && entry.StoreVersion != 0
		isAttempted := slices.Contains(checkpoints.earlier.attemptedSequences, entry.Sequence)
		if isCandidate && !isAttempted && n.isCheckpointInstallable(entry) {
			checkpoints.earlier.attemptedSequences = append(checkpoints.earlier.attemptedSequences, entry.Sequence)
			n.startReopening(entry)
		}
	}
}

// isCheckpointInstallable reports whether a member lags behind entry, and c members state it, including this replica.
func (n *Node) isCheckpointInstallable(entry *wire.Checkpoint) bool {
	statementCount, hasLaggingMember := 1, false
	for member, status := range n.core.GetCountedStatuses() {
		if member == n.self || status == nil {
			continue
		}
		if catchup.FindStatement(status, entry.Sequence) != nil {
			statementCount++
		}
		hasLaggingMember = hasLaggingMember || status.ExecutedSequence < entry.Sequence
	}
	return hasLaggingMember && statementCount >= n.core.GetConfirmationSize()
}

func (n *Node) startReopening(entry *wire.Checkpoint) {
	database := n.database
	n.startJob(TransferLane, func() (func(), error) {
		snapshot, err := database.OpenEarlierSnapshot(entry.StoreVersion, wire.Digest(entry.StateDigest))
		return func() {
			if err != nil { // The previous process may have released it, and no other state depends on it.
				n.outbox.Notify(NoticeCheckpointNotReopened, n.self, "C2", fmt.Sprintf("sequence=%d: %v", entry.Sequence, err))
				return
			}
			if !n.checkpoints.isRetainedEarlier(snapshot.Sequence) { // Its digest may be forgotten by now.
				snapshot.Release()
				return
			}
			n.checkpoints.pinned = append(n.checkpoints.pinned, snapshot)
			slices.SortStableFunc(n.checkpoints.pinned, func(first, second *mvcc.Snapshot) int {
				return cmp.Compare(first.Sequence, second.Sequence)
			})
		}, nil
	})
}
