package frontend

import "time"

// A client selects the class of its jobs, so the weights alone would give one identity nearly all of the time.
// They apply only within a budget, which is the time of all workers divided by these.
const (
	identityBudgetDivisor = 8
	companyBudgetDivisor  = 3
	// An unused budget accumulates for budgetWindow.
	budgetWindow = 100 * time.Millisecond
)

// timeBudget is a token bucket of the workers' time. The scheduler's mutex guards it.
type timeBudget struct {
	// fullTime is when the bucket will be full again.
	fullTime time.Time
}

func (b *timeBudget) isExhausted(now time.Time) bool { return b.fullTime.Sub(now) > budgetWindow }

// chargeTime takes what the bucket gains in refillTime.
func (b *timeBudget) chargeTime(refillTime, maxDebt time.Duration, now time.Time) {
	b.fullTime = now.Add(min(max(0, b.fullTime.Sub(now))+refillTime, budgetWindow+maxDebt))
}
