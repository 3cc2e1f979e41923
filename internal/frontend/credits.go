package frontend

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	creditTargetDelay = 15 * time.Millisecond
	// maxCreditInterval is below the wait at which a host refuses requests.
	maxCreditInterval = 40 * time.Millisecond
	// The pool is adjusted once per creditPeriod, by the least delay of a frame in that period. A burst does not
	// raise the minimum, and a standing queue does.
	creditPeriod   = 20 * time.Millisecond
	maxCreditCount = 4
	// Each period adds the excess delay divided by creditGainDivisor to the interval.
	creditGainDivisor = 4
)

// creditPool decides how many frames the hosts may send, from the time that relayed frames spend in the cluster.
// One frame per host can already be too many, so below that it grants one per interval.
type creditPool struct {
	// withheldCount is subtracted from maxCreditCount.
	withheldCount atomic.Uint32
	intervalNs    atomic.Int64

	mutex      sync.Mutex
	periodEnd  time.Time
	leastDelay time.Duration
}

// recordDelay takes the time from the arrival of a frame to its reply.
func (p *creditPool) recordDelay(now time.Time, delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.leastDelay = min(p.leastDelay, delay); !now.Before(p.periodEnd) {
		p.adjustCredits(p.leastDelay - creditTargetDelay)
		p.periodEnd, p.leastDelay = now.Add(creditPeriod), delay
	}
}

// restoreIdleCredits counts a tick without a frame as a period without delay.
func (p *creditPool) restoreIdleCredits(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.periodEnd) > TickInterval {
		p.adjustCredits(-creditTargetDelay)
	}
}

func (p *creditPool) adjustCredits(excessDelay time.Duration) {
	count, interval := maxCreditCount-p.withheldCount.Load(), time.Duration(p.intervalNs.Load())
	switch {
	case excessDelay > 0 && count > 1:
		count /= 2
	case excessDelay > 0:
		interval = min(interval+excessDelay/creditGainDivisor, maxCreditInterval)
	case interval > 0:
		interval = max(0, interval-interval/32+excessDelay/creditGainDivisor)
	default:
		count = min(count+1, maxCreditCount)
	}
	p.withheldCount.Store(maxCreditCount - count)
	p.intervalNs.Store(int64(interval))
}

func (p *creditPool) grantCredits(reply *wire.ReplicaMessage) {
	interval := time.Duration(p.intervalNs.Load())
	reply.CreditCount, reply.CreditIntervalUs = maxCreditCount-p.withheldCount.Load(), uint32(interval.Microseconds())
}
