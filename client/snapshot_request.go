package client

import (
	"context"
	"errors"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/wire"
)

// progressCheckCount is the number of checks for progress within a request's timeout.
const progressCheckCount = 10

// sendRequest repeats request while it exceeds the company's rate, for up to the timeout if there is one.
func (r *snapshotRead) sendRequest(ctx context.Context, request func(ctx context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if r.options.RequestTimeout > 0 {
		go r.cancelWithoutProgress(ctx, cancel)
	}
	err := r.retries.RunRequest(ctx, 0, ErrRateLimited, func() error {
		err := request(idleContext{ctx})
		r.rate.recordRequest(err)
		return err
	})
	if err == nil {
		r.answerCount.Add(1)
	} else if refusal := r.rate.getRecentRefusal(); refusal != nil && errors.Is(err, ErrNoQuorum) && errors.Is(err, context.DeadlineExceeded) {
		return refusal // The time ran out at the gate, or during a retry.
	}
	return err
}

// idleContext ends with context.DeadlineExceeded if that is the cause of its cancellation.
type idleContext struct{ context.Context }

func (c idleContext) Err() error {
	if errors.Is(context.Cause(c.Context), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return c.Context.Err()
}

// cancelWithoutProgress restarts a request's timeout while answers arrive. The requests of a snapshot share one
// link, so each waits for the bytes of the others too. They also share the rate.
func (r *snapshotRead) cancelWithoutProgress(ctx context.Context, cancel context.CancelCauseFunc) {
	answerCount, waitStartTime := r.answerCount.Load(), time.Now()
	for idleCount := 0; idleCount < progressCheckCount; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(r.options.RequestTimeout / progressCheckCount):
		}
		if idleCount++; answerCount != r.answerCount.Load() {
			idleCount, answerCount, waitStartTime = 0, r.answerCount.Load(), time.Now()
		} else if r.rate.getRecentRefusal() != nil && r.rate.mayBeInDebt() || r.session.client.pool.HasReadInTransit(waitStartTime) {
			idleCount = 0
		}
	}
	cancel(context.DeadlineExceeded)
}

// sendPointRequest passes a nil point, which selects the latest state, once the replicas refuse the round's.
func (r *snapshotRound) sendPointRequest(ctx context.Context, request func(ctx context.Context, point *wire.LogPoint) error) error {
	if !r.hasLostPoint.Load() {
		err := r.sendRequest(ctx, func(ctx context.Context) error { return request(ctx, r.point) })
		if !errors.Is(err, ErrCursorTooOld) && !errors.Is(err, hostapi.ErrPinUnavailable) {
			return err
		}
		r.hasLostPoint.Store(true)
	}
	return r.sendRequest(ctx, func(ctx context.Context) error { return request(ctx, nil) })
}
