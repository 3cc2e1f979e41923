// Package admission makes work wait before its cost is paid, in an order that keeps a server's throughput
// beyond its capacity.
package admission

import (
	"container/list"
	"context"
	"runtime"
	"sync"
	"time"
)

// overloadDelay is the wait after which the newest waiter is admitted first. In a standing queue the oldest
// waiter is about to time out, so the order of arrival would spend all capacity on work that is then abandoned.
const overloadDelay = 500 * time.Millisecond

// Queue is a semaphore whose waiters' sources take turns. It is safe for concurrent use. Each waiter is a goroutine
// of the caller, which bounds their number.
type Queue[Source comparable] struct {
	mutex         sync.Mutex
	freeSlotCount int
	// continuing holds the waiters of AcquireFirst.
	continuing flow[Source]
	flows      map[Source]*flow[Source]
	// turns holds the values of flows, the next one first.
	turns list.List
	// arrivalTimes holds the time.Time of every waiter, oldest first.
	arrivalTimes list.List
}

type flow[Source comparable] struct {
	source  Source
	waiters list.List     // Of *waiter, oldest first.
	turn    *list.Element // Nil for Queue.continuing.
}

type waiter struct {
	arrival  *list.Element // In Queue.arrivalTimes.
	admitted chan struct{}
}

// NewQueue returns a queue that admits slotCount holders at a time.
func NewQueue[Source comparable](slotCount int) *Queue[Source] {
	return &Queue[Source]{freeSlotCount: slotCount, flows: map[Source]*flow[Source]{}}
}

// Acquire waits for a slot, which the caller must release, or returns the error of ctx.
func (q *Queue[Source]) Acquire(ctx context.Context, source Source) error {
	return q.acquireSlot(ctx, func() *flow[Source] {
		if q.flows[source] == nil {
			created := &flow[Source]{source: source}
			created.turn = q.turns.PushBack(created)
			q.flows[source] = created
			// A fleet has one waiter per source, so the newest source must be first too.
			if q.isOverloaded() {
				q.turns.MoveToFront(created.turn)
			}
		}
		return q.flows[source]
	})
}

// AcquireFirst is Acquire ahead of every source, for a later step of work that was admitted.
func (q *Queue[Source]) AcquireFirst(ctx context.Context) error {
	return q.acquireSlot(ctx, func() *flow[Source] { return &q.continuing })
}

// acquireSlot calls getFlow under the mutex if no slot is free.
func (q *Queue[Source]) acquireSlot(ctx context.Context, getFlow func() *flow[Source]) error {
	q.mutex.Lock()
	if q.freeSlotCount > 0 {
		q.freeSlotCount--
		q.mutex.Unlock()
	} else {
		owner := getFlow()
		added := &waiter{arrival: q.arrivalTimes.PushBack(time.Now()), admitted: make(chan struct{})}
		position := owner.waiters.PushBack(added)
		q.mutex.Unlock()
		select {
		case <-added.admitted:
		case <-ctx.Done():
			q.cancelWaiter(owner, position)
			return ctx.Err()
		}
	}
	// Work that only computes would release its slot before another goroutine runs. The backlog would then form in
	// the Go scheduler, which has no priorities. Yielding moves it into this queue.
	runtime.Gosched()
	return nil
}

func (q *Queue[Source]) cancelWaiter(owner *flow[Source], position *list.Element) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case <-position.Value.(*waiter).admitted:
		q.passSlot()
	default:
		q.removeWaiter(owner, position)
	}
}

// Release returns a slot.
func (q *Queue[Source]) Release() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.passSlot()
}

// CountFreeSlots returns the number of slots that have no holder.
func (q *Queue[Source]) CountFreeSlots() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.freeSlotCount
}

func (q *Queue[Source]) isOverloaded() bool {
	oldest := q.arrivalTimes.Front()
	return oldest != nil && time.Since(oldest.Value.(time.Time)) > overloadDelay
}

func (q *Queue[Source]) passSlot() {
	if first := q.continuing.waiters.Front(); first != nil {
		close(q.removeWaiter(&q.continuing, first).admitted)
		return
	}
	if q.turns.Len() == 0 {
		q.freeSlotCount++
		return
	}
	next := q.turns.Front().Value.(*flow[Source])
	q.turns.MoveToBack(next.turn)
	position := next.waiters.Front()
	if q.isOverloaded() {
		position = next.waiters.Back()
	}
	close(q.removeWaiter(next, position).admitted)
}

func (q *Queue[Source]) removeWaiter(owner *flow[Source], position *list.Element) *waiter {
	removed := owner.waiters.Remove(position).(*waiter)
	q.arrivalTimes.Remove(removed.arrival)
	if owner.turn != nil && owner.waiters.Len() == 0 {
		q.turns.Remove(owner.turn)
		delete(q.flows, owner.source)
	}
	return removed
}
