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
const overloadDelay = time.Second

// One admission per oldestTurnPeriod goes to the oldest waiter even then, or closed-loop callers would starve it.
const oldestTurnPeriod = 8

// Queue is a semaphore whose waiters' sources take turns. It is safe for concurrent use. Each waiter is a goroutine
// of the caller, which bounds their number.
type Queue[Source comparable] struct {
	// keepsOrder disables the preference for the newest waiter.
	keepsOrder bool

	mutex sync.Mutex
	// freeSlotCount is negative while takeSlot has exceeded the capacity.
	freeSlotCount int
	// continuing holds the waiters of AcquireFirst.
	continuing flow[Source]
	flows      map[Source]*flow[Source]
	// turns holds the values of flows, the next one first.
	turns list.List
	// arrivals holds every *waiter, oldest first.
	arrivals       list.List
	admissionCount uint64
}

type flow[Source comparable] struct {
	source  Source
	waiters list.List     // Of *waiter, oldest first.
	turn    *list.Element // Nil for Queue.continuing.
}

type waiter[Source comparable] struct {
	arrivalTime time.Time
	owner       *flow[Source]
	// position is in owner.waiters, and arrival in Queue.arrivals.
	position, arrival *list.Element
	admitted          chan struct{}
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
		added := &waiter[Source]{arrivalTime: time.Now(), owner: getFlow(), admitted: make(chan struct{})}
		added.position, added.arrival = added.owner.waiters.PushBack(added), q.arrivals.PushBack(added)
		q.mutex.Unlock()
		select {
		case <-added.admitted:
		case <-ctx.Done():
			q.cancelWaiter(added)
			return ctx.Err()
		}
	}
	// Work that only computes would release its slot before another goroutine runs. The backlog would then form in
	// the Go scheduler, which has no priorities. Yielding moves it into this queue.
	runtime.Gosched()
	return nil
}

func (q *Queue[Source]) cancelWaiter(canceled *waiter[Source]) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case <-canceled.admitted:
		q.passSlot()
	default:
		q.removeWaiter(canceled)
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

// CountWaiters returns the number of callers that wait for a slot.
func (q *Queue[Source]) CountWaiters() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.arrivals.Len()
}

// tryAcquire takes a free slot, if there is one.
func (q *Queue[Source]) tryAcquire() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isFree := q.freeSlotCount > 0
	if isFree {
		q.freeSlotCount--
	}
	return isFree
}

// takeSlot takes a free slot, or else the next one that is released.
func (q *Queue[Source]) takeSlot() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.freeSlotCount--
}

func (q *Queue[Source]) isOverloaded() bool {
	oldest := q.arrivals.Front()
	return !q.keepsOrder && oldest != nil && time.Since(oldest.Value.(*waiter[Source]).arrivalTime) > overloadDelay
}

func (q *Queue[Source]) passSlot() {
	if q.arrivals.Len() == 0 || q.freeSlotCount < 0 {
		q.freeSlotCount++
		return
	}
	next := q.selectWaiter().Value.(*waiter[Source])
	if turn := next.owner.turn; turn != nil {
		q.turns.MoveToBack(turn)
	}
	q.admissionCount++
	q.removeWaiter(next)
	close(next.admitted)
}

func (q *Queue[Source]) selectWaiter() *list.Element {
	if first := q.continuing.waiters.Front(); first != nil {
		return first
	}
	waiters := &q.turns.Front().Value.(*flow[Source]).waiters
	switch {
	case !q.isOverloaded():
		return waiters.Front()
	case q.admissionCount%oldestTurnPeriod == 0:
		return q.arrivals.Front()
	default:
		return waiters.Back()
	}
}

func (q *Queue[Source]) removeWaiter(removed *waiter[Source]) {
	owner := removed.owner
	owner.waiters.Remove(removed.position)
	q.arrivals.Remove(removed.arrival)
	if owner.turn != nil && owner.waiters.Len() == 0 {
		q.turns.Remove(owner.turn)
		delete(q.flows, owner.source)
	}
}
