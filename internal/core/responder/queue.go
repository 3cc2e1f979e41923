package responder

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/wire"
)

// The core has no clock, so it estimates the CPU time of its work.
const (
	// maxTurnCost bounds a turn, and companyQuantum what one company gets before the next.
	maxTurnCost    = 2 * time.Millisecond
	companyQuantum = 100 * time.Microsecond
	rejectionCost  = 200 * time.Nanosecond
	rowCost        = time.Microsecond
	readCost       = time.Microsecond
	byteCost       = time.Nanosecond
)

const (
	// MaxRowWait is how long a new row may wait for its loop before it is rejected (F3).
	MaxRowWait = 100 * time.Millisecond
	// maxQueuedBytesPerCompany bounds the rows that wait in one loop.
	maxQueuedBytesPerCompany = 32 << 20
)

// lane separates a company's rows. The lanes take turns row by row, from the first on, so a revocation waits for at
// most three other rows of its company, and no lane can starve another.
type lane int

const (
	laneRevocations lane = iota
	// lanePrimaryWrites has the new writes at the primary. A quorum masks any other member's backlog, so no gateway sheds
	// load for one member's, but every write waits for the primary's.
	lanePrimaryWrites
	// laneContinued has later rounds, and the requests that have waited elsewhere.
	laneContinued
	laneNew
	laneCount
)

// requestList is a FIFO queue that allocates nothing.
type requestList struct{ first, last *request }

type companyQueue struct {
	lanes                   [laneCount]requestList
	nextLane                lane
	requestCount, byteCount int
	// credit is what remains of the company's quantum, or its debt.
	credit time.Duration
}

// rowQueues holds the requests that wait for a loop, by the companies of their links.
type rowQueues struct {
	companies [wire.MaxMemberCount]companyQueue
	// order has the companies with requests, the one whose turn it is first.
	order []int
}

func (q *rowQueues) hasRows() bool { return len(q.order) > 0 }

func (q *rowQueues) isFull(company int) bool {
	return q.companies[company].byteCount >= maxQueuedBytesPerCompany
}

func (r *request) getByteCount() int { return len(r.buffer) + accounting.PendingOverheadBytes }

func (q *rowQueues) pushRequest(r *request, target lane, now time.Time) {
	queue := &q.companies[r.link.company]
	if queue.requestCount == 0 {
		queue.nextLane, q.order = laneRevocations, append(q.order, r.link.company)
	}
	queue.requestCount, queue.byteCount, r.queuedTime = queue.requestCount+1, queue.byteCount+r.getByteCount(), now
	r.isPrefetched = false
	list := &queue.lanes[target]
	if list.last == nil {
		list.first = r
	} else {
		list.last.next = r
	}
	list.last = r
}

// popRequest requires a request in the queue.
func (q *companyQueue) popRequest() *request {
	for q.lanes[q.nextLane].first == nil {
		q.nextLane = (q.nextLane + 1) % laneCount
	}
	list := &q.lanes[q.nextLane]
	r := list.first
	list.first, r.next, q.nextLane = r.next, nil, (q.nextLane+1)%laneCount
	if list.first == nil {
		list.last = nil
	}
	q.requestCount, q.byteCount = q.requestCount-1, q.byteCount-r.getByteCount()
	return r
}

// serveQueues serves the companies by deficit round robin, until the turn has cost maxTurnCost.
func (l *Loop) serveQueues() {
	q := &l.queues
	for turnCost := time.Duration(0); q.hasRows() && turnCost < maxTurnCost; {
		company := q.order[0]
		queue, longestWait, earlierCost := &q.companies[company], time.Duration(0), turnCost
		for queue.credit += companyQuantum; queue.credit > 0 && queue.requestCount > 0; {
			l.prefetchRows(queue.lanes[laneNew].first)
			l.prefetchRows(queue.lanes[laneContinued].first)
			r := queue.popRequest()
			wait := r.endWait(l.now)
			cost := l.serveRequest(r, wait)
			queue.credit, turnCost, longestWait = queue.credit-cost, turnCost+cost, max(longestWait, wait)
		}
		l.server.companies[company].delays.recordDelay(longestWait, l.uptime)
		l.server.companies[company].usage.loopNs.Add(int64(turnCost - earlierCost))
		q.order = slices.Delete(q.order, 0, 1)
		if queue.requestCount > 0 {
			q.order = append(q.order, company)
		} else {
			queue.credit = min(queue.credit, 0)
		}
	}
}

// serveRequest returns the estimated cost.
func (l *Loop) serveRequest(r *request, wait time.Duration) time.Duration {
	cost := rowCost
	if r.stage == stageNew {
		if wait >= MaxRowWait || r.link.isClosed.Load() {
			l.rejectRow(r, wire.Rejection_REJECTION_OVERLOADED)
			return rejectionCost
		}
		cost += time.Duration(len(r.buffer)) * byteCost
	}
	l.evaluator.cost = 0
	l.advanceRequest(r)
	return cost + l.evaluator.cost
}
