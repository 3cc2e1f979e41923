package connpool

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/rivenmoor/heptad/internal/clientcore"
)

// waiter is the clientcore.Owner of one caller's operations.
type waiter struct {
	ctx context.Context
	// completions has space for all of them.
	completions chan *clientcore.Operation
}

var waiters = sync.Pool{New: func() any { return &waiter{completions: make(chan *clientcore.Operation, 1)} }}

// acquireWaiter returns a waiter for one operation.
func acquireWaiter(ctx context.Context) *waiter {
	w := waiters.Get().(*waiter)
	w.ctx = ctx
	return w
}

func (w *waiter) release() {
	w.ctx = nil
	waiters.Put(w)
}

func (w *waiter) IsAbandoned() bool { return w.ctx.Err() != nil }

// waitForCompletion returns nil once the operation has completed. If the context ends first, it calls cancel
// under the pool's mutex and returns its error.
func (p *Pool) waitForCompletion(w *waiter, operation *clientcore.Operation, cancel func() error) error {
	select {
	case <-w.completions:
		return nil
	case <-w.ctx.Done():
	}
	now := p.lockHost()
	if operation.IsDone() {
		p.unlockHost(now)
		<-w.completions
		return nil
	}
	defer p.unlockHost(now)
	return cancel()
}

// DescribeContextEnd matches the context's own error, and only quotes its cause. That may be the error of
// another request, which must not pass for the outcome of this one.
func DescribeContextEnd(ctx context.Context) error {
	if cause := context.Cause(ctx); !errors.Is(ctx.Err(), cause) {
		return fmt.Errorf("%w: %s", ctx.Err(), cause.Error())
	}
	return ctx.Err()
}
