package rotator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"path"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/rotator/engine"
)

const (
	maxStartRetryDelay = 5 * time.Second
	// userCheckTimeout is how long a database that does not answer delays the start.
	userCheckTimeout = 5 * time.Second
)

// checkConfiguration returns config.ErrInvalid if the store or a database contradicts the configuration.
// It waits for a quorum, but not for a database, whose outage must not stop the rotations in others.
func (r *Rotator) checkConfiguration(ctx context.Context) error {
	for _, c := range r.credentials {
		if c.Engine == config.EngineCommand {
			if _, err := exec.LookPath(c.Command[0]); err != nil {
				return c.newFieldError("command", err)
			}
		}
	}
	backoff := retry.Backoff{MinDelay: minRetryDelay, MaxDelay: maxStartRetryDelay}
	for {
		err := runConcurrently(ctx, r.databases, maxConcurrentReads, checkDatabase)
		if err == nil {
			err = CheckSharedUsers(ctx, r.credentials)
		}
		if err == nil {
			err = r.checkWriteAccess(ctx)
		}
		if err == nil || errors.Is(err, config.ErrInvalid) || ctx.Err() != nil {
			return err
		}
		r.logger.Warn("cannot check the configuration; retrying", "error", err)
		retry.SleepFor(ctx, backoff.DrawDelay())
	}
}

// checkWriteAccess tests one key per prefix by a write. A grant can cover a single key, so it also reads the
// permissions on each other key.
func (r *Rotator) checkWriteAccess(ctx context.Context) error {
	type probe struct {
		field, key  string
		checkAccess func(ctx context.Context, key string) error
	}
	var probes []probe
	hasWriteProbe := map[string]bool{}
	addProbe := func(field, key string) {
		checkAccess := r.checkPermissions
		if prefix := path.Dir(key); !hasWriteProbe[prefix] {
			checkAccess, hasWriteProbe[prefix] = r.probeWrite, true
		}
		probes = append(probes, probe{field, key, checkAccess})
	}
	for _, c := range r.credentials {
		addProbe(config.FormatRotationField(c.index, "key"), c.Key)
		addProbe("state_prefix", c.stateKey)
	}
	// One probe's failure must not cancel the others, whose unknown outcome would change the exit status from 2 to 1.
	return runConcurrently(ctx, probes, maxConcurrentReads, func(_ context.Context, _ int, p probe) error {
		ctx, cancel := context.WithTimeout(ctx, r.readTimeout)
		defer cancel()
		err := p.checkAccess(ctx, p.key)
		if isMisconfigured(err) {
			return config.NewFieldError(p.field, fmt.Errorf("the rotator needs read-write access to %s in an existing namespace: %w", p.key, err))
		}
		return err
	})
}

// newWriteProbe undeletes a version that cannot exist, which needs write access to key and changes nothing.
func newWriteProbe(key string) client.Operation { return client.NewUndelete(key, math.MaxInt64) }

// probeWrite tests read and write access to key.
func (r *Rotator) probeWrite(ctx context.Context, key string) error {
	_, err := r.session.Get(ctx, key)
	if err == nil || errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrDataKey) {
		_, err = r.session.Commit(ctx, newWriteProbe(key))
	}
	return err
}

func (r *Rotator) checkPermissions(ctx context.Context, key string) error {
	permissions, err := r.session.GetPermissions(ctx, key)
	if err == nil && permissions&client.PermissionReadWrite != client.PermissionReadWrite {
		return client.ErrDenied
	}
	return err
}

func checkDatabase(ctx context.Context, _ int, d *database) error {
	first := d.credentials[0]
	if first.ConnectionKey == "" {
		return nil
	}
	readContext, cancel := context.WithTimeout(ctx, first.rotator.readTimeout)
	defer cancel()
	connection, err := first.rotator.session.Get(readContext, first.ConnectionKey)
	if err != nil && !isMisconfigured(err) {
		return err
	}
	databaseEngine, err := first.getEngine(client.GetResult{Secret: connection, Err: err})
	if err != nil {
		return err
	}
	for _, c := range d.credentials {
		s := c.buildConnectionSnapshot(connection)
		s.AdministratorUsername = databaseEngine.GetAdministrator()
		if err := s.CheckAttempt(c.policy); err != nil {
			return c.describeError(err, s)
		}
	}
	err = runConcurrently(ctx, d.credentials, d.maxConnections, func(ctx context.Context, _ int, c *Credential) error {
		return c.checkUsers(ctx, databaseEngine)
	})
	if err == nil && d.administrator != nil && d.administrator.Database != "" {
		s := d.administrator.buildConnectionSnapshot(connection)
		loginContext, cancel := context.WithTimeout(ctx, userCheckTimeout)
		defer cancel()
		err = d.administrator.describeError(d.administrator.checkLogin(loginContext, s, s.GetPublishedCredential()), s)
	}
	switch {
	case err == nil || errors.Is(err, config.ErrInvalid):
		return err
	case errors.Is(err, engine.ErrLoginRefused) && !errors.Is(err, engine.ErrHostUnavailable) &&
		!d.mayHaveOtherPassword(ctx, connection):
		return first.newFieldError("connection_key", err)
	default:
		first.rotator.logger.Warn("cannot check the database's users", "connection_key", first.ConnectionKey, "error", err)
		return nil
	}
}

// mayHaveOtherPassword reports whether the store may hold another administrator's password than that of connection.
func (d *database) mayHaveOtherPassword(ctx context.Context, connection client.Secret) bool {
	if d.administrator == nil {
		return false
	}
	s, err := d.administrator.readSnapshot(ctx)
	if err != nil || s.PublishedVersion != connection.Version {
		return true
	}
	return len(s.ListAdministratorCredentials(d.administrator.policy)) > 1
}

// buildConnectionSnapshot omits the published key, whose value must not stop the rotations of other keys.
func (c *Credential) buildConnectionSnapshot(connection client.Secret) snapshot {
	s := snapshot{connection: client.GetResult{Secret: connection}}
	c.parseCredentials(&s)
	return s
}

func (c *Credential) checkUsers(ctx context.Context, databaseEngine engine.Engine) error {
	ctx, cancel := context.WithTimeout(ctx, userCheckTimeout)
	defer cancel()
	for _, username := range c.Usernames {
		request := engine.Request{Username: username, Rotation: c.Rotation}
		if err := databaseEngine.CheckUser(ctx, request); errors.Is(err, engine.ErrUnknownUser) {
			return c.newFieldError("usernames", fmt.Errorf("%q: %w", username, err))
		} else if err != nil {
			return c.describeError(err, snapshot{})
		}
	}
	return nil
}

// runConcurrently calls run for each item, at most limit at a time, until the first error.
func runConcurrently[T any](ctx context.Context, items []T, limit int, run func(ctx context.Context, index int, item T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for index, item := range items {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return run(ctx, index, item)
		})
	}
	return group.Wait()
}
