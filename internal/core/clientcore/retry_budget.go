package clientcore

import (
	"time"

	"github.com/rivenmoor/heptad/internal/base/tokenbucket"
)

const (
	// The budget holds retryBurst retries. It gains one per retryInterval, and one per successesPerRetry frames.
	retryBurst        = 8
	retryInterval     = 250 * time.Millisecond
	successesPerRetry = 10
)

// retryBudget pays for every repeated read, resent write and new attempt, so that
// failures cannot multiply a host's messages. Time refills it too, so service resumes after any outage (P4).
type retryBudget struct {
	tokenbucket.Bucket
}

func (b *retryBudget) recordSuccess() {
	b.RefundCost(retryInterval / successesPerRetry)
}

// takeRetry schedules a deadline if the budget is spent. Only an urgent retry may use its second half.
func (h *Host) takeRetry(isUrgent bool) bool {
	maxDebt := (retryBurst - 1) * retryInterval
	if !isUrgent {
		maxDebt /= 2
	}
	if !h.isDue(h.now.Add(h.budget.GetDebt(h.now) - maxDebt)) {
		return false
	}
	h.budget.ChargeCost(h.now, retryInterval)
	return true
}
