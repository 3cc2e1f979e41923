package rotator

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/credrotation"
	"github.com/rivenmoor/heptad/internal/server/rotator/engine"
)

const (
	// shutdownTimeout lets the attempts in progress finish, so that a restart leaves no lock behind.
	shutdownTimeout  = 3 * time.Second
	minConflictDelay = 50 * time.Millisecond
	lockPollInterval = time.Second
	// checkStepName stands for the decision before the first step, in errors and metrics.
	checkStepName = "check"
)

// Result is the outcome of a requested rotation.
type Result struct {
	Key string
	Err error
}

// stepError is the failure of an attempt.
type stepError struct {
	stepName string
	cause    error
}

func (e *stepError) Error() string { return fmt.Sprintf("step %s: %v", e.stepName, e.cause) }
func (e *stepError) Unwrap() error { return e.cause }

// RotateNow rotates credentials concurrently, and calls onResult for each, one call at a time. With
// revokesPrevious it rotates until none of the earlier passwords is valid. A request that fails after its
// first step stays in the store, where a running rotator finds it. A revocation is saved before it waits
// for anything.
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
	results, requestSlots := make(chan Result), semaphore.NewWeighted(maxConcurrentReads)
	for _, credential := range credentials {
		go func() {
			var err error
			request := &credrotation.Request{RevokesPrevious: revokesPrevious}
			if revokesPrevious {
				err = credential.saveRequest(ctx, request, requestSlots)
			}
			mayBeUnsaved := err != nil
			if credential.IsAdministrator() {
				defer administrators.Done()
			} else if err == nil {
				administrators.Wait()
			}
			if err == nil {
				err = credential.rotateNow(ctx, request)
			}
			if err == nil && revokesPrevious {
				err = credential.checkRevocation(ctx)
			}
			// Each remaining credential would wait for the same timeout. But a step may have had only the end of one.
			if _, isStepError := errors.AsType[*stepError](err); errors.Is(err, client.ErrNoQuorum) && !isStepError {
				cancel(err)
			} else if errors.Is(err, context.Canceled) {
				err = context.Cause(ctx)
			}
			if mayBeUnsaved {
				err = fmt.Errorf("the revocation may not be saved: %w", err)
			}
			results <- Result{Key: credential.Key, Err: err}
		}()
	}
	for range credentials {
		onResult(<-results)
	}
}

// checkRevocation returns an error unless the database is known to refuse the passwords that were replaced.
func (c *Credential) checkRevocation(ctx context.Context) error {
	if c.Engine != config.EngineMySQL {
		return nil
	}
	releaseSlot, err := c.acquireSlot(ctx)
	if err != nil {
		return err
	}
	defer releaseSlot()
	s, err := c.readSnapshot(ctx)
	if err != nil {
		return err
	}
	databaseEngine, err := c.getEngine(s.connection)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.GetTimeout())
	defer cancel()
	usernames := append([]string{s.PublishedUsername}, c.Usernames...)
	if err := databaseEngine.(engine.CachingEngine).CheckRevocation(ctx, usernames); err != nil {
		return fmt.Errorf("the passwords were replaced, but earlier ones may still work: %w", c.describeError(err, s))
	}
	return nil
}

// repeatUntilComplete calls advance until it is complete, or fails for another cause than contention.
func repeatUntilComplete(ctx context.Context, advance func() (isComplete bool, err error)) error {
	backoff := retry.Backoff{MinDelay: minConflictDelay, MaxDelay: lockPollInterval}
	for ctx.Err() == nil {
		isComplete, err := advance()
		if errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrRateLimited) {
			err = backoff.Wait(ctx)
		}
		if isComplete || err != nil {
			return err
		}
	}
	return ctx.Err()
}

// saveRequest saves request in the record, even if another rotator holds the lock.
func (c *Credential) saveRequest(ctx context.Context, request *credrotation.Request, slots *semaphore.Weighted) error {
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	return repeatUntilComplete(ctx, func() (bool, error) {
		s, err := c.readSnapshot(ctx)
		if err == nil {
			err = c.describeError(s.CheckAttempt(c.policy), s)
		}
		if err != nil {
			return false, err
		}
		if _, isChanged := request.AddToRecord(&s.Observation, c.policy); isChanged {
			err = c.updateRecord(ctx, s)
		}
		return err == nil, err
	})
}

// rotateNow returns once any rotator has fulfilled request.
func (c *Credential) rotateNow(ctx context.Context, request *credrotation.Request) error {
	return repeatUntilComplete(ctx, func() (bool, error) { return c.advanceRequest(ctx, request) })
}

// advanceRequest runs at most one attempt for request.
func (c *Credential) advanceRequest(ctx context.Context, request *credrotation.Request) (isComplete bool, err error) {
	releaseSlot, err := c.acquireSlot(ctx)
	if err != nil {
		return false, err
	}
	defer releaseSlot()
	s, err := c.readSnapshot(ctx)
	if err != nil {
		return false, err
	}
	if isComplete, _ = request.AddToRecord(&s.Observation, c.policy); isComplete {
		return true, nil
	}
	if time.Now().Before(s.GetStartTime(c.policy)) {
		return false, errLocked
	}
	if err := c.runAttempt(ctx, s); err != nil || !request.IsFulfilledBy(s.Record.Generation+1) {
		return false, err
	}
	if s, err = c.readSnapshot(ctx); err == nil && s.ConfirmPublication(c.policy, time.Now()) {
		_ = c.updateRecord(ctx, s) // A failure only delays the next rotation.
	}
	return true, nil
}

// runAttempt runs all steps. It returns client.ErrConflict if another rotator or writer came first.
func (c *Credential) runAttempt(parent context.Context, s snapshot) error {
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	defer cancel()
	defer context.AfterFunc(parent, func() { time.AfterFunc(shutdownTimeout, cancel) })()
	attempt, err := c.newAttempt(ctx, s)
	if err != nil {
		return c.countFailure(checkStepName, c.saveFailure(ctx, s, err))
	}
	deadline := time.Now().Add(c.GetTimeout())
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
	switch {
	case attempt.Err == nil && attempt.IsRepublication:
		c.rotator.logger.Warn("the key or its record was changed; published a working password again",
			"key", c.Key, "username", attempt.request.Username)
		return nil
	case attempt.Err == nil:
		c.rotator.metrics.rotations.WithLabelValues(c.Engine).Inc()
		c.rotator.logger.Info("published a new password", "key", c.Key, "username", attempt.request.Username, "was_interrupted", s.Record.PendingPassword != "")
		return nil
	case attempt.IsRepublication, attempt.FailedStep == credrotation.StepLock:
		return c.countFailure(attempt.FailedStep.String(), c.saveFailure(ctx, s, attempt.Err))
	default:
		return c.countFailure(attempt.FailedStep.String(), attempt.Err)
	}
}

// countFailure updates the metrics, and returns a stepError.
func (c *Credential) countFailure(stepName string, cause error) error {
	if !errors.Is(cause, client.ErrConflict) {
		c.rotator.metrics.failures.WithLabelValues(c.Engine, stepName).Inc()
	}
	return &stepError{stepName: stepName, cause: cause}
}
