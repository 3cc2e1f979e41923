package rotator

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/monitoring"
	"github.com/rivenmoor/heptad/internal/server/rotator/engine"
)

const (
	serverReadTimeout = 10 * time.Second
	// maxPollInterval bounds the time until a rotator finds an interrupted request or an overwritten key.
	maxPollInterval = time.Minute
	minRetryDelay   = 500 * time.Millisecond
	// loginCheckInterval is the time between two test logins with published passwords, per database.
	loginCheckInterval = 10 * time.Second
)

// SessionRunner opens a session and calls run with it, again whenever the session must be replaced.
type SessionRunner func(run func(context.Context, *client.Session) error) error

// Serve rotates each credential when it is due, until runSession returns. It returns config.ErrInvalid
// at the start if the store or a database contradicts the configuration.
func Serve(settings *config.Rotator, logger *slog.Logger, runSession SessionRunner) error {
	// Until a login succeeds, a rotator without a session reports every credential as overdue.
	var current atomic.Pointer[Rotator]
	current.Store(New(settings, nil, serverReadTimeout, logger))
	stopMonitoring, err := monitoring.Start(settings.Monitoring, buildMonitoredProcess(current.Load), logger)
	if err != nil {
		return err
	}
	defer stopMonitoring()
	return runSession(func(ctx context.Context, session *client.Session) error {
		r := New(settings, session, serverReadTimeout, logger)
		defer r.Close()
		if err := r.checkConfiguration(ctx); ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		current.Store(r)
		logger.Info("rotator is running", "credential_count", len(r.credentials))
		var workers sync.WaitGroup
		// Rotators that start together contend less if each has its own order.
		for _, index := range rand.Perm(len(r.credentials)) {
			workers.Go(func() { r.credentials[index].followSchedule(ctx) })
		}
		for _, database := range r.databases {
			workers.Go(func() { database.repairPasswords(ctx) })
		}
		workers.Wait()
		return nil
	})
}

func (c *Credential) followSchedule(ctx context.Context) {
	backoff := retry.Backoff{MinDelay: minRetryDelay, MaxDelay: min(c.Period.Duration, maxPollInterval)}
	for ctx.Err() == nil {
		delay, err := c.rotateIfDue(ctx)
		if err == nil {
			backoff.Reset()
		} else if delay = backoff.DrawDelay(); ctx.Err() == nil && !errors.Is(err, client.ErrConflict) {
			c.rotator.logger.Warn("cannot rotate; retrying", "key", c.Key, "error", err)
		}
		retry.SleepFor(ctx, delay)
	}
}

// rotateIfDue returns the delay until its next call.
func (c *Credential) rotateIfDue(ctx context.Context) (time.Duration, error) {
	if err := c.database.attemptSlots.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer c.database.attemptSlots.Release(1)
	s, err := c.readSnapshot(ctx)
	if err != nil {
		return 0, err
	}
	c.recordDueTime(s.GetDueTime(c.policy))
	delay := time.Until(s.GetStartTime(c.policy))
	switch {
	case delay <= 0:
		if err := c.runAttempt(ctx, s); err != nil {
			return 0, err
		}
		c.recordDueTime(time.Now().Add(c.Period.Duration))
		return 0, nil
	case s.Record.IsLocked:
		return min(delay, lockPollInterval), nil
	default:
		return min(delay, maxPollInterval-rand.N(maxPollInterval/2)), nil
	}
}

// repairPasswords tests the published passwords in turn, because a restore or a failover of the database, or a
// restore of the store, can undo a change. After a repair it tests the next one at once.
func (d *database) repairPasswords(ctx context.Context) {
	isRepaired := false
	for index := rand.N(len(d.credentials)); ctx.Err() == nil; index++ {
		if !isRepaired {
			retry.SleepFor(ctx, loginCheckInterval)
		}
		// A program does not tell a refusal from an outage, and a refused administrator can repair nothing.
		c := d.credentials[index%len(d.credentials)]
		isRepaired = c.Engine != config.EngineCommand && !c.IsAdministrator() && c.rotateIfRefused(ctx)
	}
}

// rotateIfRefused leaves other errors to followSchedule, which logs and retries them.
func (c *Credential) rotateIfRefused(ctx context.Context) (isRepaired bool) {
	s, err := c.readSnapshot(ctx)
	if err != nil || s.GetDueTime(c.policy).IsZero() {
		return false
	}
	if err = c.checkPublishedLogin(ctx, s); !errors.Is(err, engine.ErrLoginRefused) {
		return false
	}
	c.rotator.logger.Warn("the database refuses the published password; rotating", "key", c.Key, "error", err)
	// If s is outdated, that generation is already published.
	return c.rotateNow(ctx, s.ComputeRequiredGeneration(c.policy, false), false) == nil
}

func (c *Credential) checkPublishedLogin(ctx context.Context, s snapshot) error {
	databaseEngine, err := c.getEngine(s.connection)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.GetTimeout())
	defer cancel()
	request := engine.Request{Username: s.PublishedUsername, Password: s.publishedPassword, Rotation: c.Rotation}
	return redactError(databaseEngine.CheckLogin(ctx, request), request.Password)
}
