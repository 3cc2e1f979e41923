package node

import (
	"sync/atomic"
	"time"
)

// The pauses between two steps of about 250 microseconds. All replicas start a checkpoint at the same block, so
// no quorum avoids the CPU time that it takes.
const (
	backgroundCheckpointPause = 6 * time.Millisecond
	awaitedCheckpointPause    = 250 * time.Microsecond
)

// checkpointPacer spreads a checkpoint over the next interval, unless something waits for it.
type checkpointPacer struct {
	sleep func(duration time.Duration)
	// requestedSequence is the last checkpoint that a backup has requested.
	requestedSequence uint64
	// isAwaited is read on the CheckpointLane.
	isAwaited atomic.Bool
}

// pauseCheckpoint implements mvcc.PendingCheckpoint.Pause.
func (p *checkpointPacer) pauseCheckpoint(isBehind bool) {
	switch {
	case p.sleep == nil:
	case isBehind:
		p.sleep(0)
	case p.isAwaited.Load():
		p.sleep(awaitedCheckpointPause)
	default:
		p.sleep(backgroundCheckpointPause)
	}
}

// isCheckpointAwaited reports that a backup, a repair, the installation of a snapshot or the shutdown waits for the
// pending checkpoints.
func (n *Node) isCheckpointAwaited() bool {
	isRequested := n.checkpoints.pacer.requestedSequence > n.checkpoints.getLatestSequence()
	isDamaged := len(n.database.ListDamagedChunks()) > 0
	return isRequested || isDamaged || n.fetcher.GetTransfer() != nil || n.reporter.isLeaving
}
