package quorum

import "time"

const (
	// A read is stalled if it takes stallMargin more than stallFactor round trips.
	stallMargin = 500 * time.Millisecond
	stallFactor = 8
	// The cluster has collapsed once most reads that completed were stalled, in collapseIntervalCount
	// consecutive intervals. No read completes during an outage, and its backlog takes fewer intervals.
	collapseInterval      = time.Second
	collapseIntervalCount = 3
	collapsedLimit        = 4
)

// CollapseLimiter refuses most of a host's reads while the cluster takes seconds for them. A stalled read
// asks every member repeatedly, so many hosts can sustain an overload with a rate that the cluster otherwise
// serves, although none has enough reads in progress for its Limiter. The zero value admits everything.
type CollapseLimiter struct {
	intervalStartTime time.Time
	// stalledExcess is the number of this interval's stalled reads minus that of its other reads.
	stalledExcess        int
	stalledIntervalCount int
}

// IsLimiting is false while AdmitRead admits everything.
func (l *CollapseLimiter) IsLimiting() bool { return l.stalledIntervalCount >= collapseIntervalCount }

// AdmitRead reports whether a read may start beside activeCount others.
func (l *CollapseLimiter) AdmitRead(activeCount int) bool {
	return !l.IsLimiting() || activeCount < collapsedLimit
}

// RecordRead takes the duration of a completed read, and the shortest round trip to a quorum.
func (l *CollapseLimiter) RecordRead(now time.Time, duration, roundTrip time.Duration) {
	if elapsed := now.Sub(l.intervalStartTime); elapsed >= collapseInterval {
		if l.stalledExcess > 0 && (elapsed < 2*collapseInterval || l.IsLimiting()) {
			l.stalledIntervalCount++
		} else {
			l.stalledIntervalCount = 0
		}
		l.intervalStartTime, l.stalledExcess = now, 0
	}
	if duration > stallMargin+stallFactor*roundTrip {
		l.stalledExcess++
	} else {
		l.stalledExcess--
	}
}
