package connpool

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
)

// waiter is the clientcore.Owner of one caller's operations.
type waiter struct {
	// ctx may be replaced under the driver's mutex by whoever then ends the previous one.
	ctx context.Context
	// The driver's mutex guards pendingCount. When it reaches zero, completion gets an element.
	pendingCount int
	completion   chan struct{}
}

var waiters = sync.Pool{New: func() any { return &waiter{completion: make(chan struct{}, 1)} }}

// acquireWaiter returns a waiter for one operation.
func acquireWaiter(ctx context.Context) *waiter {
	w := waiters.Get().(*waiter)
	w.ctx, w.pendingCount = ctx, 1
	return w
}

func (w *waiter) release() {
	w.ctx = nil
	waiters.Put(w)
}

func (w *waiter) IsAbandoned() bool { return w.ctx.Err() != nil }

// unlockAndWait follows the start of the waiter's operations, and returns nil once they have completed. If the context
// ends first, it calls cancel under the driver's mutex, which returns the error or replaces the context.
//
// The callers that one frame has woken tend to start their next operations at once, as a put does after its key
// check. The first few would each take a frame of the window, and leave the others to wait for a whole round trip.
// So nothing is dispatched for a start while woken callers have yet to run, and the last of them dispatches instead.
// A completion is never deferred, because pendingCount must be exact whenever the mutex is free.
func (d *streamDriver) unlockAndWait(now time.Time, w *waiter, cancel func() error) error {
	ctx := w.ctx
	if d.hasDeferredStarts.Store(true); d.wokenCount.Load() > 0 && !d.host.HasCompletions() {
		d.mutex.Unlock()
	} else {
		d.unlockHost(now)
	}
	for isComplete := false; !isComplete; {
		select {
		case <-w.completion:
			isComplete = true
		case <-ctx.Done():
			if now = d.lockHost(); w.pendingCount > 0 && w.IsAbandoned() {
				if err := cancel(); err != nil {
					d.unlockHost(now)
					return err
				}
			}
			if ctx = w.ctx; w.pendingCount == 0 { // The completion is on its way.
				ctx = context.Background()
			}
			d.mutex.Unlock()
		}
	}
	d.recordWakeup()
	return nil
}

// recordWakeup follows each receipt of a completion.
func (d *streamDriver) recordWakeup() {
	if d.wokenCount.Add(-1) == 0 && d.hasDeferredStarts.Load() {
		d.unlockHost(d.lockHost())
	}
}

// countCompletions requires the mutex. It keeps the operations that were the last of their waiters.
func (d *streamDriver) countCompletions(completed []*clientcore.Operation) []*clientcore.Operation {
	if len(completed) > 0 {
		completed = slices.DeleteFunc(completed, func(operation *clientcore.Operation) bool {
			w := operation.Owner.(*waiter)
			w.pendingCount--
			return w.pendingCount > 0
		})
		d.wokenCount.Add(int64(len(completed)))
	}
	return completed
}
