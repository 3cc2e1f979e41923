package scheduling

import (
	"time"

	"github.com/rivenmoor/heptad/internal/base/tokenbucket"
)

// A client selects the class of its jobs, so the weights alone would give one identity nearly all of the time.
// They apply only within a budget, which is the time of all workers divided by these.
const (
	identityBudgetDivisor = 8
	companyBudgetDivisor  = 3
	// The correct hosts of one company can send nearly half of the load. A large replica has enough other workers.
	minLargeWorkerCount       = 6
	largeCompanyBudgetDivisor = 2
	// BudgetWindow is how long an unused TimeBudget accumulates.
	BudgetWindow = 100 * time.Millisecond
)

// TimeBudget is a token bucket of the workers' time. It is not safe for concurrent use.
type TimeBudget struct {
	tokenbucket.Bucket
}

// IsExhausted reports a debt above BudgetWindow.
func (b *TimeBudget) IsExhausted(now time.Time) bool { return b.GetDebt(now) > BudgetWindow }

// ChargeTime takes what the bucket gains in refillTime, and leaves it exhausted for at most maxDebt.
func (b *TimeBudget) ChargeTime(refillTime, maxDebt time.Duration, now time.Time) {
	b.ChargeCost(now, min(refillTime, BudgetWindow+maxDebt-b.GetDebt(now)))
}
