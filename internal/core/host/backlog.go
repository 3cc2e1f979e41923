package host

import (
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
)

// An operation is refused only for its caller's deadline, for memory or in a lasting overload of the cluster, and a
// write only before it was sent (F6).
const (
	// A lane is overloaded while its arrivals have exceeded its decisions by a quarter in each of the last
	// overloadSampleCount samples. A sample ends with a decided batch, after loadSampleInterval and minSampleArrivalCount
	// arrivals. One that takes maxSampleInterval covers an outage or an idle period, and is no excess.
	overloadSampleCount   = 3
	loadSampleInterval    = 200 * time.Millisecond
	maxSampleInterval     = 2 * time.Second
	minSampleArrivalCount = 4
	// An overload is lasting once the excess is lastingDuration old. The start of a fixed number of callers causes a
	// shorter one, and must not be refused.
	lastingDuration = 1600 * time.Millisecond
	// An overloaded lane is throttled for throttleDuration after a batch that was refused has failed. It then sends
	// throttleHeadroom times its rate of decisions plus minThrottleRate per second, and saves credit for maxCreditAge.
	throttleDuration = time.Second
	throttleHeadroom = 1.125
	minThrottleRate  = 2
	maxCreditAge     = 100 * time.Millisecond
	// An overloaded lane defers the operations that have waited for lateAge, or throttledLateAge while it is throttled.
	lateAge          = 100 * time.Millisecond
	throttledLateAge = 20 * time.Millisecond
	// A deferred operation is refused once it has used its caller's timeout divided by deferralTimeoutDivisor.
	deferralTimeoutDivisor = 3
	// maxDeferredCount bounds the deferred operations of a lane, each of which holds its caller's goroutine.
	maxDeferredCount = 8192
	// maxDeferredBytes bounds the deferred writes of a lane in a lasting overload.
	maxDeferredBytes = 32 << 20
	// Reads that have waited for delayedReadAge may use request rate that was left unused (L3).
	delayedReadAge = 250 * time.Millisecond
	// Failed operations that are all older than backlogAge are repeated in the lowest class, so that the backlog of an
	// overload does not prolong it.
	backlogAge = time.Second
	// A lasting overload refuses a failed read with a deadline once it is staleReadAge old, which covers its copy.
	staleReadAge = 500 * time.Millisecond
)

// laneLoad compares what arrives in a lane with what leaves it.
type laneLoad struct {
	sampleTime time.Time
	// arrivalCount and decisionCount are those of the current sample.
	arrivalCount, decisionCount int
	// excessSampleCount consecutive samples before it had an excess, the first of them since excessTime.
	excessSampleCount int
	excessTime        time.Time
	// decisionRate is per second of the last sample.
	decisionRate float64
	// throttleEndTime follows the last refusal. A throttled lane may send an operation from creditTime on.
	throttleEndTime, creditTime time.Time
	// previousDuration is that of a batch of the previous sample. An outage lengthens the batches of one sample only.
	previousDuration, lastDuration time.Duration
	repetitionTime                 time.Time
	// sweepTime is when the failed reads are next searched for those to refuse.
	sweepTime time.Time
}

func (l *laneLoad) hasExcess() bool { return 4*l.arrivalCount > 5*l.decisionCount }

func (l *laneLoad) hasLastingExcess() bool { return l.sampleTime.Sub(l.excessTime) >= lastingDuration }

// getCalmTime returns when the cluster counts as no longer overloaded. A throttle can end before that by chance.
func (l *laneLoad) getCalmTime() time.Time { return l.throttleEndTime.Add(throttleDuration) }

// recordDecisions takes a batch that was decided after duration.
func (l *laneLoad) recordDecisions(now time.Time, duration time.Duration, operationCount int) {
	l.decisionCount += operationCount
	interval := now.Sub(l.sampleTime)
	isInterrupted := interval > maxSampleInterval+2*min(duration, l.lastDuration)
	isTooSmall := max(l.arrivalCount, l.decisionCount) < minSampleArrivalCount
	minInterval := loadSampleInterval
	if l.excessSampleCount >= overloadSampleCount && now.Before(l.getCalmTime()) {
		minInterval = throttleDuration // A short sample of a light host says little about its rate.
	}
	if !isInterrupted && (interval < minInterval || isTooSmall) {
		return
	}
	if l.excessSampleCount++; isInterrupted || !l.hasExcess() {
		l.excessSampleCount, l.excessTime = 0, now
	}
	l.decisionRate = float64(l.decisionCount) / interval.Seconds()
	l.sampleTime, l.arrivalCount, l.decisionCount = now, 0, 0
	l.previousDuration, l.lastDuration = l.lastDuration, duration
}

// isServing reports that the lane's decisions follow each other as they did before. An outage is no overload.
func (h *Host) isServing(current *lane) bool {
	return h.now.Sub(current.decisionTime) <= 2*current.duration+minBatchLifetime
}

func (h *Host) isOverloaded(current *lane) bool {
	return current.load.excessSampleCount >= overloadSampleCount && h.isServing(current)
}

// isThrottled reports an overloaded lane whose excess the cluster refuses. Sent operations could only wait for the
// budget until their deadline, so the lane sends little more than is decided. A gateway cannot cause that for long by
// itself, because F1 leaves it unless members report a load.
func (h *Host) isThrottled(current *lane) bool {
	return h.now.Before(current.load.throttleEndTime) && h.isOverloaded(current)
}

// isShed reports an overloaded lane that is throttled, or has recently been.
func (h *Host) isShed(current *lane) bool {
	return h.isOverloaded(current) && !h.isDue(current.load.getCalmTime())
}

// lacksCredit reports an operation that its lane's throttle keeps from being sent now.
func (h *Host) lacksCredit(o *Operation) bool {
	load := &o.lane.load
	if !o.isRefusable || !h.isThrottled(o.lane) {
		return false
	}
	return !h.isDue(load.creditTime) && !h.isDue(load.throttleEndTime)
}

// spendCredit takes an operation that is about to be sent. The budget pays for repetitions.
func (h *Host) spendCredit(o *Operation) {
	if load := &o.lane.load; o.isRefusable && h.isThrottled(o.lane) {
		interval := time.Duration(float64(time.Second) / (throttleHeadroom*load.decisionRate + minThrottleRate))
		load.creditTime = getLaterTime(load.creditTime, h.now.Add(-maxCreditAge)).Add(interval)
	}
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
	if h.lacksCredit(o) {
		return h.isDue(o.startTime.Add(throttledLateAge))
	}
	return o.hasMissedBatch() && !o.wasDeferred && h.now.Sub(o.startTime) > lateAge && h.isOverloaded(o.lane)
}

// advanceDeferred refuses the deferred operations that have no time or space left, and resumes the others one request
// at a time, while the lane has nothing else to send.
func (h *Host) advanceDeferred(current *lane) {
	isShed := h.isShed(current)
	// A burst of puts reaches the lane of writes as a lasting excess, at the rate of its key checks.
	keepsNone := isShed && !current.hasWrites()
	for !current.deferred.IsEmpty() && h.isServing(current) {
		oldest, _ := current.deferred.Peek()
		lacksSpace := (keepsNone || current.deferredBytes > maxDeferredBytes) && current.load.hasLastingExcess()
		refusalTime := oldest.startTime.Add(oldest.CallerDeadline.Sub(oldest.startTime) / deferralTimeoutDivisor)
		hasTime := oldest.CallerDeadline.IsZero() || !h.isDue(refusalTime)
		if hasTime && !lacksSpace && current.deferredCount <= maxDeferredCount {
			break
		}
		if lacksSpace {
			oldest.session.refusalTime = h.now
		}
		h.completeOperation(oldest, hostapi.ErrOverloaded)
	}
	isIdle := current.batchCount == 0 && current.queuedCount == 0
	if isShed || (!isIdle && (h.isOverloaded(current) || current.load.hasExcess())) {
		return
	}
	for !current.deferred.IsEmpty() && current.queuedCount < resumedCount {
		oldest, _ := current.deferred.Peek()
		oldest.moveToBack(oldest.getSessionFlow())
	}
}

// refuseFailedReads ends the failed reads of a lasting overload, for which the budget has no repetition. They would
// time out, or make later requests late once the overload has ended. It takes only those of the sessions whose unsent
// operations are refused too, so no gateway can choose a session to fail.
func (h *Host) refuseFailedReads(current *lane) {
	load := &current.load
	if current.hasWrites() || !h.isShed(current) || !load.hasLastingExcess() || !h.isDue(load.sweepTime) {
		return
	}
	load.sweepTime = h.now.Add(loadSampleInterval)
	for _, o := range current.failed.AppendItems(nil) {
		isStale := !o.CallerDeadline.IsZero() && h.now.Sub(o.startTime) > staleReadAge
		if isStale && !o.read.isExempt && h.now.Sub(o.session.refusalTime) < 2*throttleDuration {
			h.completeOperation(o, hostapi.ErrOverloaded)
		}
	}
}

// resumedCount is the length to which deferred operations fill a lane's queue.
const resumedCount = 64
