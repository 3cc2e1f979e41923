package frontend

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
	// An unused budget accumulates for budgetWindow.
	budgetWindow = 100 * time.Millisecond
)

// timeBudget is a token bucket of the workers' time. The scheduler's mutex guards it.
type timeBudget struct {
	tokenbucket.Bucket
}

func (b *timeBudget) isExhausted(now time.Time) bool { return b.GetDebt(now) > budgetWindow }

// chargeTime takes what the bucket gains in refillTime.
func (b *timeBudget) chargeTime(refillTime, maxDebt time.Duration, now time.Time) {
	b.ChargeCost(now, min(refillTime, budgetWindow+maxDebt-b.GetDebt(now)))
}
