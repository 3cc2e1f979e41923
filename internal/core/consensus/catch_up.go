package consensus

import (
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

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

// GetLateVoteDelay returns how much longer a replica that lags should wait for votes before it fetches the log. That
// is a quorum's round trip if it has prepared blocks during a bulk load, because the log would repeat their bodies.
func (c *Core) GetLateVoteDelay() time.Duration {
	if !c.isAwaitingCommit() || c.queue.largeRequestBytes == 0 {
		return 0
	}
	return c.pacemaker.Total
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
