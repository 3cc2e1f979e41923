package connpool

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
)

// waiter is the clientcore.Owner of one caller's operations.
type waiter struct {
	// ctx may be replaced under the pool's mutex by whoever then ends the previous one.
	ctx context.Context
	// The pool's mutex guards pendingCount. When it reaches zero, completion gets an element.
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
// ends first, it calls cancel under the pool's mutex, which returns the error or replaces the context.
//
// The callers that one frame has woken tend to start their next operations at once, as a put does after its key
// check. The first few would each take a frame of the window, and leave the others to wait for a whole round trip.
// So nothing is dispatched for a start while woken callers have yet to run, and the last of them dispatches instead.
// A completion is never deferred, because pendingCount must be exact whenever the mutex is free.
func (p *Pool) unlockAndWait(now time.Time, w *waiter, cancel func() error) error {
	ctx := w.ctx
	if p.hasDeferredStarts.Store(true); p.wokenCount.Load() > 0 && !p.host.HasCompletions() {
		p.mutex.Unlock()
	} else {
		p.unlockHost(now)
	}
	for isComplete := false; !isComplete; {
		select {
		case <-w.completion:
			isComplete = true
		case <-ctx.Done():
			if now = p.lockHost(); w.pendingCount > 0 && w.IsAbandoned() {
				if err := cancel(); err != nil {
					p.unlockHost(now)
					return err
				}
			}
			if ctx = w.ctx; w.pendingCount == 0 { // The completion is on its way.
				ctx = context.Background()
			}
			p.mutex.Unlock()
		}
	}
	p.recordWakeup()
	return nil
}

// recordWakeup follows each receipt of a completion.
func (p *Pool) recordWakeup() {
	if p.wokenCount.Add(-1) == 0 && p.hasDeferredStarts.Load() {
		p.unlockHost(p.lockHost())
	}
}

// countCompletions requires the mutex. It keeps the operations that were the last of their waiters.
func (p *Pool) countCompletions(completed []*clientcore.Operation) []*clientcore.Operation {
	if len(completed) > 0 {
		completed = slices.DeleteFunc(completed, func(operation *clientcore.Operation) bool {
			w := operation.Owner.(*waiter)
			w.pendingCount--
			return w.pendingCount > 0
		})
		p.wokenCount.Add(int64(len(completed)))
	}
	return completed
}

// DescribeContextEnd matches the context's own error, and only quotes its cause. That may be the error of
// another request, which must not pass for the outcome of this one.
func DescribeContextEnd(ctx context.Context) error {
	if cause := context.Cause(ctx); !errors.Is(ctx.Err(), cause) {
		return fmt.Errorf("%w: %s", ctx.Err(), cause.Error())
	}
	return ctx.Err()
}
