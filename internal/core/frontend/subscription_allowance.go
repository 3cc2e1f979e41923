package frontend

import (
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
)

const (
	// Per subscriptionAllowancePeriod, an identity may remove and add all its subscriptions once, as a host does
	// that restarts its watches, and make minFreeSubscriptionChangeCount other changes.
	subscriptionAllowancePeriod    = time.Minute
	minFreeSubscriptionChangeCount = 4096
)

// subscriptionAllowance exempts the changes of an identity's subscriptions from pacing, unless they are a flood.
type subscriptionAllowance struct {
	mutex     sync.Mutex
	peakBytes int64
	pacer     quorum.Pacer
}

// takeChange reports whether a change that has left usedBytes of subscriptions is exempt. Growth beyond the
// peak always is, because a quota bounds it.
func (a *subscriptionAllowance) takeChange(usedBytes int64, now time.Time) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if usedBytes > a.peakBytes {
		a.peakBytes = usedBytes
		return true
	}
	a.pacer.BurstCount = minFreeSubscriptionChangeCount + 2*int(a.peakBytes/accounting.SubscriptionOverheadBytes)
	a.pacer.Interval = subscriptionAllowancePeriod / time.Duration(a.pacer.BurstCount)
	if a.pacer.GetDelay(now) > 0 {
		return false
	}
	a.pacer.RecordEvent(now)
	return true
}
