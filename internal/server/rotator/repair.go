package rotator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/credrotation"
	"github.com/rivenmoor/heptad/internal/server/rotator/engine"
)

const (
	// loginCheckInterval is the time between two test logins with published passwords, per database.
	loginCheckInterval = 10 * time.Second
	loginFailurePrefix = "test of the published password"
	// foreignFailureLifetime is how long a failed login test stays in the record although other rotators log in.
	foreignFailureLifetime = 5 * time.Minute
)

// repairPasswords tests the published passwords in turn, because a restore or a failover of the database, or a
// restore of the store, can undo a change. After a repair it tests the next one at once.
func (d *database) repairPasswords(ctx context.Context) {
	isRepaired := false
	for index := rand.N(len(d.credentials)); ctx.Err() == nil; index++ {
		if !isRepaired {
			retry.SleepFor(ctx, loginCheckInterval)
		}
		isRepaired = d.credentials[index%len(d.credentials)].rotateIfRefused(ctx)
	}
}

// rotateIfRefused acts only on a refusal of the password itself, because a rotation ends the previous one early.
func (c *Credential) rotateIfRefused(ctx context.Context) (isRepaired bool) {
	s, err := c.readSnapshot(ctx)
	if err != nil || s.GetDueTime(c.policy).IsZero() || s.CheckAttempt(c.policy) != nil {
		return false
	}
	// Only MySQL and MariaDB count refused logins, and lock the account at a limit.
	mayLockAccount := c.IsAdministrator() && c.Engine == config.EngineMySQL
	if mayLockAccount && c.refusedVersion == s.PublishedVersion && s.Record.LastError != "" {
		return false
	}
	err = c.describeError(c.checkLogin(ctx, s, s.GetPublishedCredential()), s)
	if mayLockAccount && errors.Is(err, engine.ErrPasswordRefused) {
		c.refusedVersion = s.PublishedVersion
		err = fmt.Errorf("%w; it is not tested again, because that can lock the account: "+
			"once it works, run `heptad rotator rotate`", err)
	}
	needsRepair := errors.Is(err, engine.ErrPasswordRefused) && !c.IsAdministrator() // It could not log in to repair.
	_, isRefusal := errors.AsType[*credrotation.Refusal](err)
	switch {
	case ctx.Err() != nil:
	case err == nil:
		c.repairLimit.RecordAcceptedLogin()
		c.clearFailure(ctx, s)
	case needsRepair && c.repairLimit.AllowRepair(time.Now()):
		return c.repairPassword(ctx, s, err)
	case needsRepair:
		c.reportLoginFailure(ctx, s, fmt.Errorf("%w; the last repair has not helped or was recent: "+
			"check the user's account, or run `heptad rotator rotate`", err))
	case isRefusal, engine.IsServerAnswer(err), c.Engine == config.EngineCommand:
		c.reportLoginFailure(ctx, s, err)
	}
	return false
}

// repairPassword requests a rotation, because the database has answered the password of s with refusal.
func (c *Credential) repairPassword(ctx context.Context, s snapshot, refusal error) (isRepaired bool) {
	request := &credrotation.Request{}
	request.AddToRecord(&s.Observation, c.policy) // If s is outdated, a later publication has fulfilled it.
	c.rotator.logger.Warn("the database refuses the published password; rotating", "key", c.Key, "error", refusal)
	err := c.rotateNow(ctx, request)
	if !errors.Is(err, client.ErrNoQuorum) { // Otherwise the request may not be saved, and the next test repeats it.
		c.repairLimit.RecordRepair(time.Now())
	}
	if err != nil {
		return false
	}
	if s, err = c.readSnapshot(ctx); err == nil && c.checkLogin(ctx, s, s.GetPublishedCredential()) == nil {
		c.repairLimit.RecordAcceptedLogin()
	}
	return true
}

func (c *Credential) reportLoginFailure(ctx context.Context, s snapshot, cause error) {
	c.hasLoginFailure = true
	err := c.saveFailure(ctx, s, fmt.Errorf("%s: %w", loginFailurePrefix, cause))
	c.rotator.logger.Warn("cannot log in with the published password", "key", c.Key, "error", err)
}

// clearFailure removes the record's error after an accepted login. It keeps another rotator's recent refusal, which
// may concern only that rotator's host.
func (c *Credential) clearFailure(ctx context.Context, s snapshot) {
	isForeign := !c.hasLoginFailure && strings.HasPrefix(s.Record.LastError, loginFailurePrefix)
	if isForeign && time.Since(s.RecordTime) < foreignFailureLifetime {
		return
	}
	if s.Record.LastError != "" {
		s.Record.LastError = ""
		if c.updateRecord(ctx, s) != nil { // The next test repeats it.
			return
		}
	}
	c.hasLoginFailure = false
}
