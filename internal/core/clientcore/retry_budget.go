package clientcore

import (
	"time"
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
	// fullTime is when the budget will be full again.
	fullTime time.Time
}

func (b *retryBudget) recordSuccess() {
	b.fullTime = b.fullTime.Add(-retryInterval / successesPerRetry)
}

// takeRetry schedules a deadline if the budget is spent. Only an urgent retry may use its second half.
func (h *Host) takeRetry(isUrgent bool) bool {
	maxDebt := (retryBurst - 1) * retryInterval
	if !isUrgent {
		maxDebt /= 2
	}
	if h.budget.fullTime.Before(h.now) {
		h.budget.fullTime = h.now
	}
	if !h.isDue(h.budget.fullTime.Add(-maxDebt)) {
		return false
	}
	h.budget.fullTime = h.budget.fullTime.Add(retryInterval)
	return true
}
