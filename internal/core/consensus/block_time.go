package consensus

import (
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

func (c *Core) isFarAhead(timeNs, referenceNs int64) bool {
	return time.Unix(0, timeNs).Sub(time.Unix(0, referenceNs)) > c.MaxClockSkew
}

// getRewindLead returns how far log time must be ahead of the local clock to go backward. Liars can put it one skew
// ahead of the fastest correct clock, so the margin is the difference of correct clocks that they cannot exploit.
func (c *Core) getRewindLead() int64 { return int64(c.MaxClockSkew + c.MaxClockSkew/3) }

func (c *Core) shouldRewind(parentTime, now int64) bool { return parentTime > now+c.getRewindLead() }

// chooseBlockTime keeps log time from going backward, unless it is further ahead than correct clocks
// differ. Every write would then be past its deadline until the clocks had caught up (O8).
func (c *Core) chooseBlockTime(parentTime int64) int64 {
	now := c.Clock.GetWallTime().UnixNano()
	if c.shouldRewind(parentTime, now) {
		return now
	}
	return max(now, parentTime)
}

// isBlockTimePlausible reports whether a primary whose clock is within the allowed skew of the local one
// may have chosen blockTime. Log time goes backward only if the local clock confirms that it was wrong.
func (c *Core) isBlockTimePlausible(blockTime, parentTime int64) bool {
	now := c.Clock.GetWallTime().UnixNano()
	latestTime := now
	if blockTime == parentTime {
		latestTime += c.getRewindLead()
	}
	return !c.isFarAhead(now, blockTime) && !c.isFarAhead(blockTime, latestTime) && (blockTime >= parentTime || c.shouldRewind(parentTime, now))
}

// hasOverdueWrite reports whether a block would execute a write whose client may already have concluded from a read
// that it failed (W7). A block with a plausible time has none.
func (c *Core) hasOverdueWrite(block *operation.Block) bool {
	now := c.Clock.GetWallTime()
	for _, request := range block.Requests {
		for _, write := range request.Writes {
			if block.IsOverdue(write.Body.DeadlineNs, now, c.MaxClockSkew) {
				return true
			}
		}
	}
	return false
}
