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
	"github.com/rivenmoor/heptad/internal/core/credrotation"
	"github.com/rivenmoor/heptad/internal/server/leases"
	"github.com/rivenmoor/heptad/internal/server/monitoring"
)

const (
	serverReadTimeout = 10 * time.Second
	// maxPollInterval bounds the time until a rotator finds an interrupted request or an overwritten key.
	maxPollInterval = time.Minute
	minRetryDelay   = 500 * time.Millisecond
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
		for _, namespace := range settings.LeaseNamespaces {
			reaper := leases.NewReaper(leases.NewManager(session, namespace, serverReadTimeout), logger)
			defer reaper.Close()
			workers.Go(func() { reaper.Run(ctx) })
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
	releaseSlot, err := c.acquireSlot(ctx)
	if err != nil {
		return 0, err
	}
	defer releaseSlot()
	s, err := c.readSnapshot(ctx)
	if err != nil {
		return 0, err
	}
	c.recordDueTime(s.GetDueTime(c.policy))
	if s.ConfirmPublication(c.policy, time.Now()) {
		return 0, c.updateRecord(ctx, s)
	}
	delay, err := c.computeStartDelay(ctx, s.Observation)
	if err != nil {
		return 0, err
	}
	switch {
	case delay <= 0:
		if err := c.runAttempt(ctx, s); err != nil {
			return 0, err
		}
		c.recordDueTime(time.Now().Add(c.Period.Duration))
		return 0, nil
	case s.Record.IsLocked, s.AdministratorBusyUntil.After(s.GetDueTime(c.policy)):
		return min(delay, lockPollInterval), nil
	default:
		return min(delay, maxPollInterval-rand.N(maxPollInterval/2)), nil
	}
}

// computeStartDelay returns the time until the next attempt may start. A period must also have ended in log time.
func (c *Credential) computeStartDelay(ctx context.Context, o credrotation.Observation) (time.Duration, error) {
	delay, dueTime := time.Until(o.GetStartTime(c.policy)), o.GetSafeDueTime(c.policy)
	if delay > 0 || dueTime.IsZero() {
		return delay, nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.rotator.readTimeout)
	defer cancel()
	return c.rotator.logClock.computeDelay(ctx, dueTime)
}
