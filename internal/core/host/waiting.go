package host

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A gateway may queue bulk work, and says so. The host believes it for a bounded time, in which that work costs no
// timeout, copy or repetition (F5).
const (
	// A lane is starved once the current gateway has queued its requests without a decision for one to two wait periods.
	// It then sends copies, for which the standby gets one period. An original may wait for maxWaitPeriodCount.
	bulkWaitPeriod      = 3 * time.Second
	firstReadWaitPeriod = exchange.MaxQueuedDuration / maxWaitPeriodCount
	maxWaitPeriodCount  = 3
	// queuedLease is how long a gateway's report holds. It covers the next one's delay.
	queuedLease = exchange.QueuedInterval * 3 / 2
)

// laneWait is the time for which the current gateway has queued a lane's requests.
type laneWait struct {
	// startTime is that of the first report since the last decision, and overtakenTime that of the first copy that was
	// decided instead. Each is zero before that.
	startTime, overtakenTime   time.Time
	starvationTime, reportTime time.Time
}

// end follows a decision through the current gateway, or a change of that.
func (w *laneWait) end() { w.startTime, w.overtakenTime = time.Time{}, time.Time{} }

// getWaitPeriod returns zero for a lane whose requests may not be queued for long.
func (l *lane) getWaitPeriod() time.Duration {
	switch l.kind {
	case firstReads:
		return firstReadWaitPeriod
	case bulkReads:
		return bulkWaitPeriod
	}
	return 0
}

func (h *Host) isStarved(current *lane) bool {
	return !current.wait.startTime.IsZero() && !h.now.Before(current.wait.starvationTime)
}

// allowWaiting sets how long a gateway may queue the request r of the batch.
// The reads of running watches do not wait. Their timeout would pass unnoticed by the gateway, which after an outage
// would send a whole fleet's to the members for nothing.
func (e *encoder) allowWaiting(b *batch, r *request) {
	hasCaller := func(o *Operation) bool { return o != nil && o.read != nil && !o.read.isExempt }
	if b.probe != nil || r.isPrelude || (b.lane.kind != firstReads && !slices.ContainsFunc(b.operations, hasCaller)) {
		return
	}
	if r.maxWait = b.lane.getWaitPeriod(); r == &b.original {
		r.maxWait *= maxWaitPeriodCount
	}
	e.request.MaxWaitMs, e.request.StartsWatches = uint32(r.maxWait.Milliseconds()), b.lane.kind == firstReads
}

// handleRequestQueued extends the timers of the request's batch.
func (h *Host) handleRequestQueued(connection *Connection, report *wire.RequestQueued) {
	for _, b := range h.batches {
		r := b.findRequest(report.Number)
		if r == nil || r.connection != connection || r.isEnded || h.now.Sub(r.sendTime) >= r.maxWait {
			continue
		}
		r.queuedTime = h.now
		b.expiryTime = getLaterTime(b.expiryTime, h.now.Add(queuedLease+minBatchLifetime))
		if r == &b.original && connection == h.gateways.current && b.state < batchSettled {
			h.extendDeadline(b)
		}
	}
}

// extendDeadline takes a batch whose original is queued.
func (h *Host) extendDeadline(b *batch) {
	wait, period := &b.lane.wait, b.lane.getWaitPeriod()
	if wait.startTime.IsZero() || h.now.Sub(wait.reportTime) > exchange.MaxQueuedDuration {
		wait.startTime, wait.starvationTime = h.now, h.now.Add(period+h.drawDelay(period))
	}
	if wait.reportTime = h.now; h.isStarved(b.lane) {
		return
	}
	b.deadline = getLaterTime(b.deadline, h.now.Add(queuedLease+b.timeout))
	if b.deadline.After(wait.starvationTime) {
		b.deadline = wait.starvationTime
	}
	if !b.race.isUndecided {
		b.state = batchSent
	}
}

// renewWait takes a request that its gateway has ended, and reports whether it has sent that again. An original that
// has waited as long as it may is no failure.
func (h *Host) renewWait(b *batch, r *request) bool {
	hasWaited := !r.queuedTime.IsZero() && h.now.Sub(r.sendTime) >= r.maxWait-queuedLease
	if !hasWaited || r != &b.original || r.connection != h.gateways.current || b.openCount == 0 {
		return false
	}
	h.sendRequest(b, r, r.connection)
	r.queuedTime, b.expiryTime = h.now, getLaterTime(b.expiryTime, h.now.Add(queuedLease+minBatchLifetime))
	return true
}

// postponeStarvation takes a batch whose copy has failed. If both gateways have queued it, the cluster may be
// overloaded, so the lane waits as long again before it tries the next standby.
func (h *Host) postponeStarvation(b *batch) {
	if wait := &b.lane.wait; h.isStarved(b.lane) && !b.spare.queuedTime.IsZero() && b.state == batchOverdue {
		wait.starvationTime = h.now.Add(h.now.Sub(wait.startTime))
		b.state, b.deadline = batchSent, h.now.Add(queuedLease+b.timeout)
	}
}

// isQueueExcused takes a batch whose copy has overtaken an original that was queued. An outage or an overload starves
// a lane at a correct gateway too, so that has one more period from the first such copy.
func (h *Host) isQueueExcused(b *batch) bool {
	wait := &b.lane.wait
	if wait.overtakenTime.IsZero() {
		wait.overtakenTime = h.now
	}
	return h.now.Sub(wait.overtakenTime) < b.lane.getWaitPeriod()
}

// HasQueuedFirstReads reports that the current gateway has queued reads with subscriptions within the last maxAge. They
// then need no timeout, because the checks of the watches show an outage.
func (h *Host) HasQueuedFirstReads(now time.Time, maxAge time.Duration) bool {
	return now.Sub(h.lanes[firstReads].wait.reportTime) < maxAge
}

func getLaterTime(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}
