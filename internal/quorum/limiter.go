package quorum

import "time"

const (
	// An operation is slow if it takes slowMargin more than slowFactor times its shortest duration.
	slowMargin = 20 * time.Millisecond
	slowFactor = 3
	// A host is overloaded once all operations that completed during overloadDelay were slow. A stall or a
	// faulty member slows only some, or for a shorter time.
	overloadDelay = 250 * time.Millisecond
	// limitInterval is the period over which the throughput is measured.
	limitInterval = 100 * time.Millisecond
	// Up to maxUnlimitedCount concurrent operations never count as an overload, so a fixed pool of callers is
	// only slowed down.
	maxUnlimitedCount = 256
	// baseLimit is added to the limit, which makes the shares of competing hosts converge. With 32, a
	// cluster lost a third of its goodput (journal/78-read-faults-and-overload.md).
	baseLimit = 256
)

// Limiter refuses a host's reads, or its writes, while they arrive faster than they complete. A replica's
// refusal costs nearly as much as its answer, so only the client can shed load. The zero value admits everything.
//
// Under overload it admits as many concurrent operations as complete within the duration of a slow one
// (Little's law). That keeps the replicas busy and their queues short, so none times out.
type Limiter struct {
	// slowStartTime is when the current series of slow operations began, or zero.
	slowStartTime time.Time
	// limit is 0 unless the host is overloaded.
	limit int

	// These describe the current interval of an overload.
	intervalStartTime time.Time
	completedCount    int
	hasRefused        bool
}

// AdmitOperation reports whether an operation may start beside activeCount others.
func (l *Limiter) AdmitOperation(activeCount int) bool {
	if l.limit == 0 || activeCount < l.limit {
		return true
	}
	l.hasRefused = true
	return false
}

// IsLimiting is false while AdmitOperation admits everything.
func (l *Limiter) IsLimiting() bool { return l.limit != 0 }

// RecordOperation takes the duration of a completed operation, the shortest possible one, and the number
// of operations in progress with this one.
func (l *Limiter) RecordOperation(now time.Time, duration, minDuration time.Duration, activeCount int) {
	slowDuration := slowMargin + slowFactor*minDuration
	switch {
	case l.limit != 0 && activeCount > 1:
		l.updateLimit(now, slowDuration)
	case duration <= slowDuration || activeCount <= maxUnlimitedCount:
		*l = Limiter{}
	case l.slowStartTime.IsZero():
		l.slowStartTime = now
	case now.Sub(l.slowStartTime) > overloadDelay:
		*l = Limiter{limit: maxUnlimitedCount, intervalStartTime: now}
	}
}

// updateLimit ends the overload after an interval without a refusal.
func (l *Limiter) updateLimit(now time.Time, slowDuration time.Duration) {
	l.completedCount++
	switch elapsed := now.Sub(l.intervalStartTime); {
	case elapsed < limitInterval:
	case l.hasRefused:
		*l = Limiter{limit: baseLimit + int(time.Duration(l.completedCount)*slowDuration/elapsed), intervalStartTime: now}
	default:
		*l = Limiter{}
	}
}
