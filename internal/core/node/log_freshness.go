package node

import (
	"fmt"
	"sync/atomic"
	"time"
)

// ErrExpiryUndecided reports a read that shows a value which has expired while log time stands (O8).
var ErrExpiryUndecided = fmt.Errorf("%w: a version that the read shows has expired, and no recent block is executed", ErrNotServing)

// LogFreshness tells whether log time is advancing. It does not compare log time with the local clock, because a
// primary whose clock is behind would then block every read of a prefix in which values keep expiring.
// It is safe for concurrent use.
type LogFreshness struct {
	period atomic.Pointer[freshPeriod]
}

// freshPeriod covers the blocks from firstSequence on, and lasts until the next is overdue.
type freshPeriod struct {
	firstSequence uint64
	endTime       time.Time
}

// observeExecution takes the executed head and when this process prepared it. A block from before an outage says
// nothing about the time, however recently it was executed. On slow disks or links, the next commit may take as long as this one.
func (f *LogFreshness) observeExecution(sequence uint64, prepareTime, now time.Time, timeout time.Duration) {
	next := freshPeriod{firstSequence: sequence, endTime: prepareTime.Add(stallTimeout + 2*min(timeout, now.Sub(prepareTime)))}
	if next.endTime.Before(now) {
		return
	}
	if period := f.period.Load(); period != nil && !period.endTime.Before(now) {
		next.firstSequence = period.firstSequence
	}
	f.period.Store(new(next))
}

// CheckExpiry returns ErrExpiryUndecided if expiryTime has passed and the state at sequence is not fresh. f may be nil.
func (f *LogFreshness) CheckExpiry(expiryTime time.Time, sequence uint64, now time.Time) error {
	if f == nil || now.Before(expiryTime) {
		return nil
	}
	if period := f.period.Load(); period == nil || period.endTime.Before(now) || sequence < period.firstSequence {
		return ErrExpiryUndecided
	}
	return nil
}
