package quorum

import "time"

// Pacer limits the hints and reads of watches to one per Interval, after a burst of BurstCount. So a
// rare change is not delayed, and a frequently written key costs no more than one written per Interval.
type Pacer struct {
	Interval   time.Duration
	BurstCount int
	nextTime   time.Time
}

// GetDelay returns how long the next event must wait; zero or less if it need not.
func (p *Pacer) GetDelay(now time.Time) time.Duration { return p.nextTime.Sub(now) }

// RecordEvent counts one event.
func (p *Pacer) RecordEvent(now time.Time) {
	if earliest := now.Add(-time.Duration(p.BurstCount-1) * p.Interval); p.nextTime.Before(earliest) {
		p.nextTime = earliest
	}
	p.nextTime = p.nextTime.Add(p.Interval)
}
