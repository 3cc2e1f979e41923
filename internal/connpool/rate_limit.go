package connpool

import (
	"errors"

	"github.com/rivenmoor/heptad/internal/wire"
)

// ErrRateLimited reports that more than f replicas refused a read because of its company's request rate.
var ErrRateLimited = errors.New("the company has exceeded its quota of requests per second")

// isRateLimited reports that no quorum is left, and that a correct replica is among the refusing ones.
// A watch waits instead.
func (c *call) isRateLimited() bool {
	return c.watchBatch == nil && c.countRefusals(wire.RefusalReason_REFUSAL_REASON_RATE_LIMITED) > c.members.GetVoterCount()-c.members.GetQuorumSize()
}

// countRefusals counts the members whose last reply was a refusal for reason.
func (c *call) countRefusals(reason wire.RefusalReason) (refusalCount int) {
	for _, err := range c.lastErrors {
		if err != nil && getRefusalReason(err) == reason {
			refusalCount++
		}
	}
	return refusalCount
}
