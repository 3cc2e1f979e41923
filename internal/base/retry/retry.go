// Package retry spaces repeated attempts, so that the callers of a failing server neither synchronize nor add load.
package retry

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// Backoff yields delays whose bound doubles from MinDelay to MaxDelay. It is not safe for concurrent use.
type Backoff struct {
	MinDelay, MaxDelay time.Duration

	bound time.Duration
}

// AdvanceBound returns the next bound, which is a delay without jitter.
func (b *Backoff) AdvanceBound() time.Duration {
	b.bound = min(max(2*b.bound, b.MinDelay), b.MaxDelay)
	return b.bound
}

// DrawDelay returns a random delay in the upper half of the next bound.
func (b *Backoff) DrawDelay() time.Duration { return applyJitter(b.AdvanceBound()) }

func applyJitter(bound time.Duration) time.Duration { return bound - rand.N(bound/2+1) }

// Reset makes MinDelay the next bound.
func (b *Backoff) Reset() { b.bound = 0 }

// Wait sleeps for the next delay, or returns the error of ctx.
func (b *Backoff) Wait(ctx context.Context) error {
	SleepFor(ctx, b.DrawDelay())
	return ctx.Err()
}

// SleepFor returns after duration or when ctx ends, and reports whether ctx is still active.
func SleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Budget is one Backoff for all retries to a server, so that their rate does not grow with the number of
// waiting calls. It is safe for concurrent use.
type Budget struct {
	mutex    sync.Mutex
	backoff  Backoff
	nextTime time.Time
	// refilled is closed by Refill. It is nil if no retry has waited since.
	refilled chan struct{}
}

// NewBudget returns a budget that allows the first retry at once.
func NewBudget(backoff Backoff) *Budget { return &Budget{backoff: backoff} }

// Acquire waits until the budget allows one retry, or returns the error of ctx.
func (b *Budget) Acquire(ctx context.Context) error {
	for ctx.Err() == nil {
		delay, refilled := b.tryAcquire()
		if delay <= 0 {
			return nil
		}
		select {
		case <-time.After(delay):
		case <-refilled:
			return nil
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// tryAcquire takes a retry and returns 0, or returns the time until the next one.
func (b *Budget) tryAcquire() (delay time.Duration, refilled <-chan struct{}) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delay = time.Until(b.nextTime)
	if delay <= 0 {
		b.nextTime = time.Now().Add(b.backoff.DrawDelay())
		return 0, nil
	}
	if b.refilled == nil {
		b.refilled = make(chan struct{})
	}
	return delay, b.refilled
}

// Postpone allows the next retry after half to all of maxDelay, for a server that has stated its overload.
func (b *Budget) Postpone(maxDelay time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.nextTime = time.Now().Add(applyJitter(maxDelay))
}

// Refill records that the server has answered, which ends the backoff and releases every waiting retry.
func (b *Budget) Refill() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.backoff.Reset()
	b.nextTime = time.Time{}
	if b.refilled != nil {
		close(b.refilled)
		b.refilled = nil
	}
}
