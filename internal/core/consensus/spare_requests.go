package consensus

import (
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// spareRequests holds large requests from one member's blocks that arrived after their view had ended. A later
// proposal of the same request needs no second transfer, which on a slow link would outlast its view too (O10).
type spareRequests struct {
	requests map[wire.Digest]*operation.Request
	// blockBytes is the size of the blocks that requests alias.
	blockBytes int
}

// keepSpareRequests takes a block from member that the replica does not store.
func (c *Core) keepSpareRequests(member int, block *operation.Block) {
	if block.HasInvalidSignature || block.Rules < rules.Base {
		return
	}
	spare, isCharged := &c.peers[member].spare, false
	for _, request := range block.Requests {
		isKnown := c.queue.entries[request.Digest] != nil || c.queue.getCommittedSequence(request.Digest) != 0
		if isKnown || len(request.Encoded) <= smallMessageBytes || !request.HasCanonicalEncoding() {
			continue
		}
		if !isCharged {
			if spare.requests == nil || spare.blockBytes+len(block.Encoded) > windowCost {
				*spare = spareRequests{requests: map[wire.Digest]*operation.Request{}}
			}
			spare.blockBytes, isCharged = spare.blockBytes+len(block.Encoded), true
		}
		spare.requests[request.Digest] = request
	}
}

func (c *Core) findSpareRequest(digest wire.Digest) *operation.Request {
	for member := range c.peers {
		if request := c.peers[member].spare.requests[digest]; request != nil {
			return request
		}
	}
	return nil
}
