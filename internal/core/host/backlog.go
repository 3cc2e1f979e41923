package host

import (
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
)

// An operation waits, and is refused only for its caller's deadline or for memory, and only before it was sent (L2).
const (
	// A lane is overloaded while its arrivals have exceeded its completions by a quarter in each of the last
	// overloadSampleCount samples. A sample ends with a batch, and takes at least loadSampleInterval.
	overloadSampleCount = 3
	loadSampleInterval  = 200 * time.Millisecond
	arrivalWeight       = 4
	departureWeight     = -5
	// An overloaded lane defers the operations that have waited for lateAge.
	lateAge = 100 * time.Millisecond
	// A deferred operation is refused once it has used its caller's timeout divided by deferralTimeoutDivisor.
	deferralTimeoutDivisor = 3
	// maxDeferredCount bounds the deferred operations of a lane, each of which holds its caller's goroutine.
	maxDeferredCount = 8192
	// maxDeferredBytes bounds the deferred writes of a lane once its arrivals have been in excess for lastingSampleCount
	// samples. The start of a fixed number of callers causes a shorter excess, and must not be refused.
	maxDeferredBytes   = 32 << 20
	lastingSampleCount = 8
	// Reads that have waited for delayedReadAge may use request rate that was left unused (L3).
	delayedReadAge = 250 * time.Millisecond
	// Failed operations that are all older than backlogAge are repeated in the lowest class, so that the backlog of an
	// overload does not prolong it.
	backlogAge = time.Second
)

// laneLoad compares what arrives in a lane with what leaves it.
type laneLoad struct {
	sampleTime time.Time
	// balance is that of the current sample, and excessSampleCount the number of consecutive positive ones before it.
	balance, excessSampleCount int
	// previousDuration is that of a batch of the previous sample. An outage lengthens the batches of one sample only.
	previousDuration, lastDuration time.Duration
	repetitionTime                 time.Time
}

// recordDepartures takes a batch that has left the window after duration.
func (l *laneLoad) recordDepartures(now time.Time, duration time.Duration, operationCount int) {
	l.balance += operationCount * departureWeight
	if now.Sub(l.sampleTime) < loadSampleInterval {
		return
	}
	if l.excessSampleCount++; l.balance <= 0 {
		l.excessSampleCount = 0
	}
	l.sampleTime, l.balance, l.previousDuration, l.lastDuration = now, 0, l.lastDuration, duration
}

// isServing reports that the lane's decisions follow each other as they did before. An outage is no overload.
func (h *Host) isServing(current *lane) bool {
	return h.now.Sub(current.decisionTime) <= 2*current.duration+minBatchLifetime
}

func (h *Host) isOverloaded(current *lane) bool {
	return current.load.excessSampleCount >= overloadSampleCount && h.isServing(current)
}

// hasMissedBatch reports an operation that may be refused, and for which the lane's last batch had no space.
func (o *Operation) hasMissedBatch() bool {
	return o.isRefusable && o.startTime.Before(o.lane.sendTime)
}

// cannotMeetDeadline reports an operation of a backlog whose answer would come too late, and so only delay others.
func (h *Host) cannotMeetDeadline(o *Operation) bool {
	if !o.hasMissedBatch() || o.CallerDeadline.IsZero() {
		return false
	}
	requiredTime := min(o.lane.duration, o.lane.load.previousDuration, h.now.Sub(o.startTime))
	return o.CallerDeadline.Sub(h.now) < requiredTime && h.isServing(o.lane)
}

// shouldDefer reports a late operation of an overloaded lane. Serving it first would make every later one late too.
// A session without a backlog has its turn in every batch, and so is not affected.
func (h *Host) shouldDefer(o *Operation) bool {
	return o.hasMissedBatch() && !o.wasDeferred && h.now.Sub(o.startTime) > lateAge && h.isOverloaded(o.lane)
}

// advanceDeferred refuses the deferred operations that have no time or space left, and resumes the others one request
// at a time, while the lane has nothing else to send.
func (h *Host) advanceDeferred(current *lane) {
	for !current.deferred.IsEmpty() && h.isServing(current) {
		oldest, _ := current.deferred.Peek()
		exceedsBytes := current.deferredBytes > maxDeferredBytes && current.load.excessSampleCount >= lastingSampleCount
		refusalTime := oldest.startTime.Add(oldest.CallerDeadline.Sub(oldest.startTime) / deferralTimeoutDivisor)
		hasTime := oldest.CallerDeadline.IsZero() || !h.isDue(refusalTime)
		if hasTime && !exceedsBytes && current.deferredCount <= maxDeferredCount {
			break
		}
		h.completeOperation(oldest, hostapi.ErrOverloaded)
	}
	isIdle := current.batchCount == 0 && current.queuedCount == 0
	if !isIdle && (h.isOverloaded(current) || current.load.balance > 0) {
		return
	}
	for !current.deferred.IsEmpty() && current.queuedCount < resumedCount {
		oldest, _ := current.deferred.Peek()
		oldest.moveToBack(oldest.getSessionFlow())
	}
}

// resumedCount is the length to which deferred operations fill a lane's queue.
const resumedCount = 64
