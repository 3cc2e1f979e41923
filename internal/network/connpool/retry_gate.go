package connpool

import (
	"context"
	"errors"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
)

const (
	minRetryDelay       = 100 * time.Millisecond
	maxRetryDelayFactor = 32
)

// RetryGate repeats the requests of one transfer that exceed a rate, one at a time, and holds the others meanwhile.
//
// A replica charges a read that it admits, even if too few others do. Retries at a short, fixed interval can thus
// keep each replica's bucket in debt at another time, so that no attempt finds a quorum.
type RetryGate struct{ turn chan struct{} }

// NewRetryGate returns an open gate.
func NewRetryGate() RetryGate { return RetryGate{turn: make(chan struct{}, 1)} }

// RunRequest repeats request while it fails with limitErr, until ctx ends or for timeout, if that is not 0.
func (g RetryGate) RunRequest(ctx context.Context, timeout time.Duration, limitErr error, request func() error) error {
	select {
	case g.turn <- struct{}{}:
		<-g.turn
	case <-ctx.Done(): // request reports it.
	}
	err := request()
	if !errors.Is(err, limitErr) {
		return err
	}
	select {
	case g.turn <- struct{}{}:
		defer func() { <-g.turn }()
	case <-ctx.Done():
		return err
	}
	for attempt, startTime := 1, time.Now(); errors.Is(err, limitErr) && (timeout == 0 || time.Since(startTime) < timeout); attempt++ {
		delay := minRetryDelay
		if errors.Is(err, hostapi.ErrRateLimited) {
			// The factors are 1, 2, 1, 4, 1, 2, 1, 8 and so on: a long delay lets all buckets refill, and short ones compete with other callers.
			delay *= time.Duration(min(attempt&-attempt, maxRetryDelayFactor))
		}
		select {
		case <-time.After(delay):
			err = request()
		case <-ctx.Done():
			return err
		}
	}
	return err
}

// RetryRequest is RunRequest for a single request that has a result. It repeats it until ctx ends.
func RetryRequest[Result any](
	ctx context.Context, limitErr error, request func() (Result, error),
) (result Result, err error) {
	err = NewRetryGate().RunRequest(ctx, 0, limitErr, func() (err error) {
		result, err = request()
		return err
	})
	return result, err
}
