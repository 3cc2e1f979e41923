package assembler

import (
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Bulk work waits in its queue for as long as its host allows, because a refusal would only be repeated (F5).
const (
	// A request beyond these bounds is refused as soon as one that may not wait.
	maxWaitingCount        = exchange.SlotCount / 4
	maxWaitingCountPerHost = 16
	maxWaitingContentBytes = maxRetainedBytes / 4
	// firstReportDelay and maxNoticeDelay together are well below the timeout of a bulk request.
	firstReportDelay = 100 * time.Millisecond
)

// waitingTotals covers the queued requests that have a maxWait.
type waitingTotals struct{ requestCount, contentBytes int }

// applyWaitLimit sets r.maxWait, and the class of a request that starts watches.
func (r *request) applyWaitLimit(header *wire.HostRequest, content *wire.RequestContent) {
	r.maxWait = 0
	isSmall := len(header.Content) <= exchange.MaxSmallContentBytes
	if content.Class != wire.RequestClass_REQUEST_CLASS_BULK || len(content.Write) > 0 || !isSmall {
		return
	}
	r.maxWait = min(time.Duration(header.MaxWaitMs)*time.Millisecond, exchange.MaxQueuedDuration)
	if header.StartsWatches && len(content.Reads) > 0 {
		r.class = classFirstReads
	} else if header.StartsWatches {
		r.class = classSubscriptions
	}
}

// startWaiting takes a request that has entered its queue, and clears its maxWait unless the bounds allow it.
func (r *request) startWaiting() {
	totals := &r.gateway.admission.waiting
	hasSpace := totals.requestCount < maxWaitingCount && totals.contentBytes < maxWaitingContentBytes &&
		r.host.waitingRequestCount < maxWaitingCountPerHost
	if !hasSpace || r.share.key == 0 {
		r.maxWait = 0
	}
	r.reportTime = r.arrivalTime + firstReportDelay
	r.countWaiting(1)
}

func (r *request) endWaiting() {
	r.countWaiting(-1)
	r.gateway.statistics.Queues[r.queue].Add(QueueStatistics{RequestCount: 1, WaitDuration: r.gateway.now - r.arrivalTime})
}

func (r *request) countWaiting(change int) {
	r.gateway.admission.queues[r.queue].requestCount += change
	if totals := &r.gateway.admission.waiting; r.maxWait > 0 {
		totals.requestCount += change
		totals.contentBytes += change * len(r.content)
		r.host.waitingRequestCount += change
	}
}

// reportWaiting tells the host of a queued request if that is due, and returns the time of the next report, or never.
func (r *request) reportWaiting() instant {
	if r.maxWait == 0 {
		return never
	}
	if now := r.gateway.now; now >= r.reportTime {
		r.reportTime = now + exchange.QueuedInterval
		r.host.addItem(exchange.KindRequestQueued, &wire.RequestQueued{Number: r.number})
		r.host.flushEventually()
	}
	return r.reportTime
}
