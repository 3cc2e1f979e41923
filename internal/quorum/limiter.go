package quorum

import "time"

const (
	// A read is slow if it takes slowReadMargin more than slowReadRoundTrips of a quorum's shortest.
	slowReadMargin     = 20 * time.Millisecond
	slowReadRoundTrips = 3
	// A host is overloaded once all reads that completed during overloadDelay were slow. A stall or a
	// faulty member slows only some, or for a shorter time.
	overloadDelay = 250 * time.Millisecond
	// limitInterval is the period over which the throughput is measured.
	limitInterval = 100 * time.Millisecond
	// minReadLimit concurrent reads are always admitted, so a fixed pool of callers is only slowed down.
	minReadLimit = 256
)

// Limiter refuses a host's reads while they arrive faster than they complete. A replica's refusal costs
// nearly as much as its answer, so only the client can shed load. The zero value admits everything.
//
// Under overload it admits as many concurrent reads as complete within the duration of a slow read
// (Little's law). That keeps the replicas busy and their queues short, so no read times out.
type Limiter struct {
	// slowStartTime is when the current series of slow reads began, or zero.
	slowStartTime time.Time
	// limit is 0 unless the host is overloaded.
	limit int

	// These describe the current interval of an overload.
	intervalStartTime time.Time
	completedCount    int
	hasRefused        bool
}

// AdmitRead reports whether a read may start beside activeCount others.
func (l *Limiter) AdmitRead(activeCount int) bool {
	if l.limit == 0 || activeCount < l.limit {
		return true
	}
	l.hasRefused = true
	return false
}

// IsLimiting is false while AdmitRead admits everything.
func (l *Limiter) IsLimiting() bool { return l.limit != 0 }

// RecordRead takes the duration of a completed read, the shortest round trip to a quorum, and the number
// of reads in progress with this one.
func (l *Limiter) RecordRead(now time.Time, duration, minRoundTrip time.Duration, activeCount int) {
	slowDuration := slowReadMargin + slowReadRoundTrips*minRoundTrip
	switch {
	case l.limit != 0 && activeCount > 1:
		l.updateLimit(now, slowDuration)
	case duration <= slowDuration || activeCount <= minReadLimit:
		*l = Limiter{}
	case l.slowStartTime.IsZero():
		l.slowStartTime = now
	case now.Sub(l.slowStartTime) > overloadDelay:
		*l = Limiter{limit: minReadLimit, intervalStartTime: now}
	}
}

// updateLimit ends the overload after an interval without a refusal.
func (l *Limiter) updateLimit(now time.Time, slowDuration time.Duration) {
	l.completedCount++
	switch elapsed := now.Sub(l.intervalStartTime); {
	case elapsed < limitInterval:
	case l.hasRefused:
		// The constant part makes the shares of competing hosts converge.
		*l = Limiter{limit: minReadLimit + int(time.Duration(l.completedCount)*slowDuration/elapsed), intervalStartTime: now}
	default:
		*l = Limiter{}
	}
}
