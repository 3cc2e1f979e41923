package consensus

import (
	"slices"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// blockStore holds the uncommitted blocks of the current epoch. A logged block stays until a commit
// passes it, because any later view may choose it as part of its tip.
type blockStore struct {
	blocks map[wire.Digest]storedBlock
	// unloggedBytes is the sum of getChargedBytes.
	unloggedBytes int
}

type storedBlock struct {
	*operation.Block
	isLogged bool
	// isInTipWindow reports a view's tip, or one of its ancestors that no member may have committed.
	isInTipWindow bool
}

// getChargedBytes returns what the block counts toward holdBytes.
func (b storedBlock) getChargedBytes() int {
	if b.isLogged || b.isInTipWindow {
		return 0
	}
	return len(b.Encoded)
}

func (s *blockStore) get(block Reference) *operation.Block {
	if stored := s.blocks[block.Digest].Block; stored != nil && stored.Sequence == block.Sequence {
		return stored
	}
	return nil
}

func (s *blockStore) add(block *operation.Block) {
	if s.blocks == nil {
		s.blocks = map[wire.Digest]storedBlock{}
	}
	if _, isStored := s.blocks[block.Digest]; !isStored {
		s.blocks[block.Digest] = storedBlock{Block: block}
		s.unloggedBytes += len(block.Encoded)
	}
}

// markLogged reports whether the block was not logged before.
func (s *blockStore) markLogged(block *operation.Block) bool {
	stored, isStored := s.blocks[block.Digest]
	if isStored && !stored.isLogged {
		s.blocks[block.Digest] = storedBlock{Block: stored.Block, isLogged: true}
		s.unloggedBytes -= stored.getChargedBytes()
	}
	return !stored.isLogged
}

// markTipWindow exempts the window that ends at tip from holdBytes. A quorum has logged those blocks, and no view
// commits until this replica can hold all of them, even if that quorum applied no limit to their size.
func (s *blockStore) markTipWindow(tip Reference) {
	digest := tip.Digest
	for range windowBlockCount {
		stored, isStored := s.blocks[digest]
		if !isStored {
			return
		}
		s.unloggedBytes -= stored.getChargedBytes()
		stored.isInTipWindow = true
		s.blocks[digest] = stored
		digest = stored.Parent
	}
}

func (s *blockStore) removeWhere(shouldRemove func(storedBlock) bool) {
	for digest, stored := range s.blocks {
		if shouldRemove(stored) {
			delete(s.blocks, digest)
			s.unloggedBytes -= stored.getChargedBytes()
		}
	}
}

// storeBlock is the only way in for the body of a block. A ballot binds the block's digest but not the
// epoch in its header, and a committed block of another epoch could not execute.
func (c *Core) storeBlock(block *operation.Block) (isStored bool) {
	if !block.IsExecutableIn(c.epoch.Number) {
		return false
	}
	c.blocks.add(block)
	return true
}

// GetUncommittedBlock returns a block that the replica holds but has not committed, or nil.
func (c *Core) GetUncommittedBlock(block Reference) *operation.Block { return c.blocks.get(block) }

type chainStatus int

const (
	// chainHeld: the block equals or descends from the head, and the replica holds every body between.
	chainHeld chainStatus = iota
	chainIncomplete
	// chainDiverged: the block is an ancestor of the head, or on another branch.
	chainDiverged
)

// traceChain follows parent digests from last to the head, and returns the blocks after the head,
// oldest first. It starts a fetch for a body that is missing.
func (c *Core) traceChain(last Reference) ([]*operation.Block, chainStatus) {
	var chain []*operation.Block
	for last.Sequence > c.head.Sequence {
		block := c.blocks.get(last)
		if block == nil {
			c.requireBlock(last)
			return nil, chainIncomplete
		}
		chain = append(chain, block)
		last = Reference{Sequence: last.Sequence - 1, Digest: block.Parent}
	}
	if last != c.head.Reference {
		return nil, chainDiverged
	}
	slices.Reverse(chain)
	return chain, chainHeld
}

func sumCosts(blocks []*operation.Block) (cost int) {
	for _, block := range blocks {
		cost += block.GetCost()
	}
	return cost
}
