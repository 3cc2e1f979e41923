package rotator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/core/credrotation"
)

const (
	// shutdownTimeout lets the attempts in progress finish, so that a restart leaves no lock behind.
	shutdownTimeout  = 3 * time.Second
	minConflictDelay = 50 * time.Millisecond
	lockPollInterval = time.Second
)

// Result is the outcome of a requested rotation.
type Result struct {
	Key string
	Err error
}

// RotateNow rotates credentials concurrently, and calls onResult for each, one call at a time. With
// revokesPrevious it rotates until none of the earlier passwords is valid. A request that fails after its
// first step stays in the store, where a running rotator finds it.
//
// Administrators finish first, because the other credentials log in with their passwords.
func RotateNow(ctx context.Context, credentials []*Credential, revokesPrevious bool, onResult func(Result)) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var administrators sync.WaitGroup
	for _, credential := range credentials {
		if credential.IsAdministrator() {
			administrators.Add(1)
		}
	}
	results := make(chan Result)
	for _, credential := range credentials {
		go func() {
			if credential.IsAdministrator() {
				defer administrators.Done()
			} else {
				administrators.Wait()
			}
			err := credential.rotateNow(ctx, 0, revokesPrevious)
			if errors.Is(err, client.ErrNoQuorum) { // Each remaining credential would wait for the same timeout.
				cancel(err)
			} else if errors.Is(err, context.Canceled) {
				err = context.Cause(ctx)
			}
			results <- Result{Key: credential.Key, Err: err}
		}()
	}
	for range credentials {
		onResult(<-results)
	}
}

// rotateNow returns once any rotator has published requiredGeneration. If that is 0, it is computed.
func (c *Credential) rotateNow(ctx context.Context, requiredGeneration uint64, revokesPrevious bool) error {
	if err := c.database.attemptSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.database.attemptSlots.Release(1)
	backoff := retry.Backoff{MinDelay: minConflictDelay, MaxDelay: lockPollInterval}
	for ctx.Err() == nil {
		isComplete, err := c.advanceRequest(ctx, &requiredGeneration, revokesPrevious)
		if errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrRateLimited) {
			err = backoff.Wait(ctx)
		}
		if isComplete || err != nil {
			return err
		}
	}
	return ctx.Err()
}

// advanceRequest runs at most one attempt toward requiredGeneration, which its first read sets.
func (c *Credential) advanceRequest(ctx context.Context, requiredGeneration *uint64, revokesPrevious bool) (isComplete bool, err error) {
	s, err := c.readSnapshot(ctx)
	if err != nil {
		return false, err
	}
	*requiredGeneration = cmp.Or(*requiredGeneration, s.ComputeRequiredGeneration(c.policy, revokesPrevious))
	if s.Record.Generation >= *requiredGeneration {
		return true, nil
	}
	s.Record.RequiredGeneration = max(s.Record.RequiredGeneration, *requiredGeneration)
	if time.Now().Before(s.GetStartTime(c.policy)) {
		return false, errLocked
	}
	err = c.runAttempt(ctx, s)
	return err == nil && s.Record.Generation+1 >= *requiredGeneration, err
}

// runAttempt runs all steps. It returns client.ErrConflict if another rotator or writer came first.
func (c *Credential) runAttempt(parent context.Context, s snapshot) error {
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	defer cancel()
	defer context.AfterFunc(parent, func() { time.AfterFunc(shutdownTimeout, cancel) })()
	attempt, deadline := c.newAttempt(s), time.Now().Add(c.GetTimeout())
	for attempt.Step != credrotation.StepDone {
		if attempt.Step == credrotation.StepUnlock { // The failure may be the timeout itself.
			deadline = time.Now().Add(c.GetTimeout())
		}
		stepContext, cancelStep := context.WithDeadline(ctx, deadline)
		step, startTime := attempt.Step, time.Now()
		attempt.RunStep(stepContext)
		c.rotator.metrics.stepDurations.WithLabelValues(c.Engine, step.String()).Observe(time.Since(startTime).Seconds())
		cancelStep()
	}
	if attempt.Err == nil {
		c.rotator.metrics.rotations.WithLabelValues(c.Engine).Inc()
		c.rotator.logger.Info("published a new password", "key", c.Key, "username", attempt.request.Username, "was_interrupted", s.Record.PendingPassword != "")
		return nil
	}
	if !errors.Is(attempt.Err, client.ErrConflict) {
		c.rotator.metrics.failures.WithLabelValues(c.Engine, attempt.FailedStep.String()).Inc()
	}
	return fmt.Errorf("step %s: %w", attempt.FailedStep, attempt.Err)
}
