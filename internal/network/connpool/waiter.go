package connpool

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
)

// hostLock serializes the calls of a driver's core, and has its one timer.
type hostLock struct {
	*Pool
	mutex sync.Mutex
	// unlockHost carries out the effects of the calls since lockHost. hasCompletions requires the mutex.
	unlockHost     func(now time.Time)
	hasCompletions func() bool
	timer          *time.Timer
	// timerDeadline is zero unless the timer runs.
	timerDeadline time.Time
	// wokenCount callers have a completion and have not run since. hasDeferredStarts is set and cleared under mutex.
	wokenCount        atomic.Int64
	hasDeferredStarts atomic.Bool
}

func (d *hostLock) initialize(pool *Pool, unlockHost func(time.Time), hasCompletions func() bool) {
	d.Pool, d.unlockHost, d.hasCompletions = pool, unlockHost, hasCompletions
	d.timer = time.AfterFunc(time.Hour, func() {
		now := d.lockHost()
		d.timerDeadline = time.Time{}
		d.unlockHost(now)
	})
	d.timer.Stop()
}

// lockHost returns the time for the calls that follow.
func (d *hostLock) lockHost() time.Time {
	d.mutex.Lock()
	return time.Now()
}

// lockSession is lockHost, unless it returns an error. session may be nil.
func (d *hostLock) lockSession(session *Session) (time.Time, error) {
	now := d.lockHost()
	if d.lifetime.Err() != nil || (session != nil && session.isClosed.Load()) {
		d.mutex.Unlock()
		return now, hostapi.ErrClosed
	}
	return now, nil
}

// setDeadline requires the mutex. A timer that is too early costs one call, and moving it after every event would cost
// more.
func (d *hostLock) setDeadline(now, deadline time.Time) {
	if deadline.IsZero() && !d.timerDeadline.IsZero() {
		d.timerDeadline = time.Time{}
		d.timer.Stop()
	} else if !deadline.IsZero() && (d.timerDeadline.IsZero() || deadline.Before(d.timerDeadline)) {
		d.timerDeadline = deadline
		d.timer.Reset(deadline.Sub(now))
	}
}

// waiter is the owner of one caller's operations.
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
func (d *hostLock) unlockAndWait(now time.Time, w *waiter, cancel func() error) error {
	ctx := w.ctx
	if d.hasDeferredStarts.Store(true); d.wokenCount.Load() > 0 && !d.hasCompletions() {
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
func (d *hostLock) recordWakeup() {
	if d.wokenCount.Add(-1) == 0 && d.hasDeferredStarts.Load() {
		d.unlockHost(d.lockHost())
	}
}

// ownedOperation is an operation of either core.
type ownedOperation interface{ GetOwner() hostapi.Owner }

// countCompletions requires the mutex. It keeps the operations that were the last of their waiters.
func countCompletions[Operation ownedOperation](d *hostLock, completed []Operation) []Operation {
	if len(completed) > 0 {
		completed = slices.DeleteFunc(completed, func(operation Operation) bool {
			w := operation.GetOwner().(*waiter)
			w.pendingCount--
			return w.pendingCount > 0
		})
		d.wokenCount.Add(int64(len(completed)))
	}
	return completed
}

// applySettleTimeout makes a positive timeout replace the waiter's context once its write is first sent. The caller
// runs stop when the write is done.
func (w *waiter) applySettleTimeout(timeout time.Duration) (onFirstSend, stop func()) {
	if timeout <= 0 {
		return nil, func() {}
	}
	ctx := w.ctx
	var cancel context.CancelFunc
	w.ctx, cancel = context.WithCancel(ctx)
	return func() {
		cancel()
		w.ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), timeout)
	}, func() { cancel() }
}

// describeAbandonedWrite returns the error of a write whose context has ended.
func (w *waiter) describeAbandonedWrite(wasSent bool, members string) error {
	kind := ErrNoQuorum
	if wasSent {
		kind = ErrOutcomeUnknown
	}
	return fmt.Errorf("%w: %w (%s)", kind, DescribeContextEnd(w.ctx), members)
}

// awaitCalls yields calls as they complete, until ctx ends or the loop does, and then cancels the rest under the mutex.
// Each has a waiter of its own, and all of those share completions. It overwrites calls.
func awaitCalls[Call ownedOperation](
	ctx context.Context, d *hostLock, calls []Call, completions <-chan struct{}, cancel func(Call),
) iter.Seq[Call] {
	isCompleted := func(call Call) bool { return call.GetOwner().(*waiter).pendingCount == 0 }
	cancelCalls := func() {
		now, completedCount := d.lockHost(), 0
		for _, call := range calls {
			if isCompleted(call) {
				completedCount++
			} else {
				cancel(call)
			}
		}
		d.unlockHost(now)
		for range completedCount { // It was too late for these.
			<-completions
			d.recordWakeup()
		}
	}
	return func(yield func(Call) bool) {
		defer cancelCalls()
		for len(calls) > 0 {
			select {
			case <-completions:
				d.recordWakeup()
			case <-ctx.Done():
				return
			}
			d.mutex.Lock()
			index := slices.IndexFunc(calls, isCompleted)
			d.mutex.Unlock()
			completed := calls[index]
			calls = slices.Delete(calls, index, index+1)
			if !yield(completed) {
				return
			}
		}
	}
}
