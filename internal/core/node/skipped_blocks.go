package node

import (
	"time"

	"github.com/rivenmoor/heptad/internal/core/catchup"
	"github.com/rivenmoor/heptad/internal/wire"
)

const skippedBlockRequestInterval = 50 * time.Millisecond

// skippedBlockFetch paces the requests for blocks that a snapshot has skipped.
type skippedBlockFetch struct {
	source      int
	requestTime time.Time
}

// requestSkippedBlocks takes an executed sequence number whose digest a member has asked for in vain. Until q members
// state a checkpoint after it, that member may need this replica's confirmation (C1). The blocks lead back to it by
// their parents' digests, so any member can supply them.
func (n *Node) requestSkippedBlocks(sequence uint64) {
	fetch, known := &n.skippedBlocks, n.log.FindDigestAfter(sequence)
	isNeeded := known.Sequence > n.checkpoints.retainedSequence && sequence >= n.checkpoints.retainedSequence
	if !isNeeded || n.clock.Now.Sub(fetch.requestTime) < skippedBlockRequestInterval {
		return
	}
	statuses := n.core.GetCountedStatuses()
	for range statuses {
		fetch.source = (fetch.source + 1) % len(statuses)
		if status := statuses[fetch.source]; status != nil && catchup.CanServeBlock(known.Sequence)(status) {
			request := &wire.BlockRequest{
				Sequence: known.Sequence, Digest: known.Digest[:],
				AncestorCount: uint32(min(known.Sequence-sequence-1, catchup.MaxResponseBlockCount)),
			}
			n.outbox.Send(fetch.source, &wire.PeerMessage{Body: &wire.PeerMessage_BlockRequest{BlockRequest: request}})
			fetch.requestTime = n.clock.Now
			return
		}
	}
}
