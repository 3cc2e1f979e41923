package node

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// ErrWriteUndecided reports a read whose answer an overdue write could still change (W7).
var ErrWriteUndecided = fmt.Errorf("%w: an overdue write that concerns the read is not executed yet", ErrNotServing)

// PreparedWrites holds the blocks that the replica has prepared and not executed. Such a block can
// commit after an outage of any length. It is safe for concurrent use.
type PreparedWrites struct {
	maxClockSkew time.Duration
	blocks       atomic.Pointer[preparedList]
	// minReadSequence is the last decided block that held an overdue write. A frame can still ask for an earlier state (R5).
	minReadSequence atomic.Uint64
}

type preparedBlock struct {
	*operation.Block
	// prepareTime is when this process first prepared the block. It is zero if an earlier process did.
	prepareTime time.Time
	// overdueTime is when a deadline at the block's time becomes overdue.
	overdueTime time.Time
	// stageStartTime belongs to the node's goroutine.
	stageStartTime time.Time
	// listTargets decodes the writes at its first call.
	listTargets func() []writeTarget
	// getNames returns the set of the targets' names.
	getNames func() *nameSet
}

func (p *PreparedWrites) listBlocks() []*preparedBlock {
	if list := p.blocks.Load(); list != nil {
		return list.blocks
	}
	return nil
}

// AddBlock records a prepared block. Only the node's goroutine calls it.
func (p *PreparedWrites) AddBlock(block *operation.Block, members *membership.MemberList, prepareTime time.Time) {
	blocks := p.listBlocks()
	if !slices.ContainsFunc(blocks, func(other *preparedBlock) bool { return other.Digest == block.Digest }) {
		listTargets := sync.OnceValue(func() []writeTarget { return listWriteTargets(block, members) })
		getNames := sync.OnceValue(func() *nameSet { return collectNames(listTargets()) })
		p.blocks.Store(newPreparedList(append(slices.Clip(blocks), &preparedBlock{
			Block: block, prepareTime: prepareTime, overdueTime: time.Unix(0, block.Time).Add(p.maxClockSkew),
			listTargets: listTargets, getNames: getNames,
		})))
	}
}

// findBlock returns nil for a block that is not held.
func (p *PreparedWrites) findBlock(digest wire.Digest) *preparedBlock {
	for _, block := range p.listBlocks() {
		if block.Digest == digest {
			return block
		}
	}
	return nil
}

// getPrepareTime returns the zero time for a block that is not held.
func (p *PreparedWrites) getPrepareTime(digest wire.Digest) time.Time {
	if block := p.findBlock(digest); block != nil {
		return block.prepareTime
	}
	return time.Time{}
}

// removeDecided removes the blocks that were executed, and the branches that no longer can be.
func (p *PreparedWrites) removeDecided(epoch uint64, executed consensus.Reference, now time.Time) {
	isAbandoned := func(block *preparedBlock) bool {
		return !block.IsExecutableIn(epoch) || block.Sequence == executed.Sequence+1 && block.Parent != executed.Digest
	}
	isDecided := func(block *preparedBlock) bool { return block.Sequence <= executed.Sequence || isAbandoned(block) }
	blocks := p.listBlocks()
	if !slices.ContainsFunc(blocks, isDecided) {
		return
	}
	var kept, abandoned []*preparedBlock
	for _, block := range blocks { // A parent precedes its children.
		if isAbandoned(block) || slices.ContainsFunc(abandoned, func(other *preparedBlock) bool { return other.Digest == block.Parent }) {
			abandoned = append(abandoned, block)
		} else if !isDecided(block) {
			kept = append(kept, block)
		} else if p.hasOverdueTarget(block, now, func(writeTarget) bool { return true }) {
			p.minReadSequence.Store(executed.Sequence)
		}
	}
	p.blocks.Store(newPreparedList(kept))
}

// CheckRead returns ErrWriteUndecided if an overdue write could change the answer as of sequence. Every quorum of
// answers has one of a correct member that prepared each block that can still commit. p may be nil.
func (p *PreparedWrites) CheckRead(reader *membership.Identity, query *wire.Query, sequence uint64, now time.Time) error {
	if p == nil {
		return nil
	}
	var names []string
	changesAnswer := func(target writeTarget) bool {
		if names == nil {
			names = listReadNames(query)
		}
		return target.changesAnswer(reader, query, names)
	}
	for _, block := range p.blocks.Load().listUnlessRecent(now) {
		if p.hasOverdueTarget(block, now, changesAnswer) {
			return fmt.Errorf("%w: sequence=%d", ErrWriteUndecided, block.Sequence)
		}
	}
	// This follows the blocks, because removeDecided raises it before it removes one.
	if minSequence := p.minReadSequence.Load(); sequence < minSequence {
		return fmt.Errorf("%w: the read is as of sequence=%d, expected at least %d", ErrWriteUndecided, sequence, minSequence)
	}
	return nil
}

func (p *PreparedWrites) hasOverdueTarget(block *preparedBlock, now time.Time, isMatch func(writeTarget) bool) bool {
	// The block executes no write whose deadline precedes its time.
	return now.After(block.overdueTime) && slices.ContainsFunc(block.listTargets(), func(target writeTarget) bool {
		return block.IsOverdue(target.deadlineNs, now, p.maxClockSkew) && isMatch(target)
	})
}

func (n *Node) recordPreparedBlock(block *operation.Block) {
	n.prepared.AddBlock(block, n.getEpoch().MemberList, n.clock.GetWallTime())
	n.finishStage(block, StageProposal)
}
