package node

import (
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

// At logResponseBytes per slowResponseDuration, the whole retained log takes longLagDuration.
const slowResponseDuration = longLagDuration / 48

// catchUpCosts compares the log with a snapshot, for a replica whose link limits both (C2).
type catchUpCosts struct {
	// linkLimitTime is when execution last waited for a log response whose bytes were arriving slowly.
	linkLimitTime time.Time
	// blockBytes is the mean of the latest log response.
	blockBytes uint64
	// The latest manifest was that of snapshotSequence, and this replica lacked snapshotBytes of it.
	snapshotSequence, snapshotBytes uint64
}

// recordBlocks takes at least one block.
func (c *catchUpCosts) recordBlocks(blocks []*operation.Block) {
	byteCount := 0
	for _, block := range blocks {
		byteCount += len(block.Encoded)
	}
	c.blockBytes = uint64(byteCount / len(blocks))
}

// observeLinkLimit requires a response's bytes to take longer than its request and its confirmation do. Otherwise the link
// is mostly idle, and a snapshot's parallel parts take nothing from the log.
func (n *Node) observeLinkLimit() {
	minDuration := slowResponseDuration + 3*n.core.GetMinRoundTrip()
	if catchUp := &n.catchUp; catchUp.isFetching && catchUp.decision == nil && n.core.IsTransferring(catchUp.source) &&
		n.execution.head.Sequence == n.core.GetHead().Sequence && n.clock.Now.Sub(catchUp.stepTime) >= minDuration {
		catchUp.costs.linkLimitTime = n.clock.Now
	}
}

// isLogCheaperThanSnapshot reports that the link is the limit, and the snapshot has more bytes than the log that it would skip.
func (n *Node) isLogCheaperThanSnapshot() bool {
	costs := &n.catchUp.costs
	blockCount := costs.snapshotSequence - min(costs.snapshotSequence, n.core.GetHead().Sequence)
	logBytes := min(blockCount*costs.blockBytes, uint64(n.limits.RetainedLogBytes))
	return n.clock.Now.Sub(costs.linkLimitTime) <= longLagDuration && costs.snapshotBytes > logBytes
}
