package quorum

import (
	"time"

	"github.com/rivenmoor/heptad/internal/base/tokenbucket"
)

// Pacer limits the hints and reads of watches to one per Interval, after a burst of BurstCount. So a
// rare change is not delayed, and a frequently written key costs no more than one written per Interval.
type Pacer struct {
	Interval   time.Duration
	BurstCount int
	bucket     tokenbucket.Bucket
}

// GetDelay returns how long the next event must wait; zero if it need not.
func (p *Pacer) GetDelay(now time.Time) time.Duration { return p.bucket.GetDebt(now) }

// RecordEvent counts one event. The charge is dated back by the burst, so a later change of Interval alters no delay.
func (p *Pacer) RecordEvent(now time.Time) {
	p.bucket.ChargeCost(now.Add(-time.Duration(p.BurstCount-1)*p.Interval), p.Interval)
}
