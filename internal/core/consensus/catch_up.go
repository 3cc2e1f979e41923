package consensus

import "github.com/rivenmoor/heptad/internal/wire"

// ListDecidedSequences returns the blocks above the head whose body and quorum of COMMITs the replica holds. Each
// is committed as soon as its parent is, so no catch-up needs to fetch it.
func (c *Core) ListDecidedSequences() (sequences []uint64) {
	for _, entry := range c.commits.quorums {
		if c.blocks.get(entry.block) != nil {
			sequences = append(sequences, entry.block.Sequence)
		}
	}
	return sequences
}

// CountMembers returns how many of GetCountedStatuses match.
func (c *Core) CountMembers(isMatch func(*wire.Status) bool) (count int) {
	for _, status := range c.statuses {
		if status != nil && isMatch(status) {
			count++
		}
	}
	return count
}
