// Package rotator replaces database passwords on a schedule and publishes them in the store. It is an
// ordinary client without local state, and runs the steps that package credrotation decides.
package rotator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/credrotation"
	"github.com/rivenmoor/heptad/internal/server/rotator/engine"
)

// Rotator rotates the credentials of one configuration. It is safe for concurrent use.
type Rotator struct {
	session *client.Session
	// readTimeout bounds each read outside an attempt.
	readTimeout time.Duration
	logger      *slog.Logger
	metrics     *metrics
	credentials []*Credential
	databases   []*database
	logClock    logClock
}

// Credential is one [[rotation]] table.
type Credential struct {
	*config.Rotation
	rotator  *Rotator
	database *database
	index    int
	stateKey string
	policy   credrotation.Policy
	// dueTimeNs is when the next rotation is or was due, according to the last read.
	dueTimeNs atomic.Int64
	// refusedVersion is the key's last version whose password was refused in repairPasswords, which alone uses it.
	refusedVersion uint64
	// repairLimit and hasLoginFailure, which reports a failure of the last login test, belong to repairPasswords too.
	repairLimit     credrotation.RepairLimit
	hasLoginFailure bool
	// publication is the last complete result of findPublicationTime.
	publication atomic.Pointer[publication]
}

// database is what the credentials with one engine and connection_key share.
type database struct {
	credentials []*Credential
	// administrator is the credential whose key is the connection_key, or nil.
	administrator  *Credential
	maxConnections int
	// An attempt takes its slot before its timeout starts. A database that does not answer fills only its own slots.
	attemptSlots *semaphore.Weighted

	mutex sync.Mutex
	// engine was created from engineVersion of the connection_key.
	engine        engine.Engine
	engineVersion uint64
	// alternativeEngines log in with other credentials than that version has. The keys are their URLs.
	alternativeEngines map[string]engine.Engine
}

// New returns a rotator, without any I/O. The caller must call Close.
func New(settings *config.Rotator, session *client.Session, readTimeout time.Duration, logger *slog.Logger) *Rotator {
	r := &Rotator{session: session, readTimeout: readTimeout, logger: logger, metrics: newMetrics()}
	r.logClock.getStatus = session.GetStatus
	databases := map[[2]string]*database{}
	for index := range settings.Rotations {
		rotation := &settings.Rotations[index]
		name := [2]string{rotation.Engine, rotation.ConnectionKey}
		if databases[name] == nil {
			databases[name] = newDatabase(settings.MaxConnections)
			r.databases = append(r.databases, databases[name])
		}
		credential := &Credential{
			Rotation: rotation, rotator: r, database: databases[name], index: index, stateKey: settings.GetStateKey(rotation),
			policy: credrotation.Policy{Usernames: rotation.Usernames, Period: rotation.Period.Duration, LockTimeout: rotation.GetTimeout()},
		}
		if rotation.IsAdministrator() {
			credential.policy.IsAdministrator, credential.database.administrator = true, credential
		}
		credential.dueTimeNs.Store(time.Now().UnixNano())
		r.credentials = append(r.credentials, credential)
		credential.database.credentials = append(credential.database.credentials, credential)
	}
	return r
}

func newDatabase(maxConnections int) *database {
	return &database{
		maxConnections: maxConnections, attemptSlots: semaphore.NewWeighted(int64(maxConnections)),
		alternativeEngines: map[string]engine.Engine{},
	}
}

// acquireSlot waits until the credential may start an attempt. An administrator without a second user takes every
// slot, so that no other attempt logs in with the password that it ends.
func (c *Credential) acquireSlot(ctx context.Context) (releaseSlot func(), err error) {
	slotCount := int64(1)
	if c.IsAdministrator() && len(c.Usernames) < 2 {
		slotCount = int64(c.database.maxConnections)
	}
	return func() { c.database.attemptSlots.Release(slotCount) }, c.database.attemptSlots.Acquire(ctx, slotCount)
}

// Close closes the database connections, without waiting for a server that does not answer.
func (r *Rotator) Close() {
	for _, database := range r.databases {
		database.closeEngines()
	}
}

func (d *database) closeEngines() {
	if d.engine != nil {
		go d.engine.Close()
	}
	for _, alternative := range d.alternativeEngines {
		go alternative.Close()
	}
	clear(d.alternativeEngines)
}

// SelectCredentials returns the credentials with these keys, each once, or all if there is no key.
func (r *Rotator) SelectCredentials(keys ...string) ([]*Credential, error) {
	if len(keys) == 0 {
		return r.credentials, nil
	}
	isMissing := map[string]bool{}
	for _, key := range keys {
		isMissing[key] = true
	}
	var selected []*Credential
	for _, credential := range r.credentials {
		if isMissing[credential.Key] {
			selected, isMissing[credential.Key] = append(selected, credential), false
		}
	}
	for _, key := range keys {
		if isMissing[key] {
			return nil, fmt.Errorf("no [[rotation]] table has the key %q", key)
		}
	}
	return selected, nil
}

// getEngine returns the engine for the latest version of the connection_key that any caller has read.
func (c *Credential) getEngine(connection client.GetResult) (engine.Engine, error) {
	if connection.Err != nil {
		return nil, c.newFieldError("connection_key", connection.Err)
	}
	d := c.database
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.engine == nil || d.engineVersion < connection.Version {
		replacement, err := engine.New(c.Engine, string(connection.Value), d.maxConnections)
		if err != nil {
			return nil, c.newFieldError("connection_key", fmt.Errorf("the value of %s: %w", c.ConnectionKey, err))
		}
		d.closeEngines()
		d.engine, d.engineVersion = replacement, connection.Version
	}
	return d.engine, nil
}

// getLoginEngine is getEngine, except that for an administrator's rotation the engine logs in with credential.
// Engines are kept, because each remembers a refusal of its password.
func (c *Credential) getLoginEngine(s snapshot, credential credrotation.Value) (engine.Engine, error) {
	if !c.IsAdministrator() || credential == s.GetPublishedCredential() {
		return c.getEngine(s.connection)
	}
	connection, err := engine.ReplaceURLCredential(string(s.PublishedValue), credential.Username, credential.Password)
	if err != nil {
		return nil, err
	}
	d := c.database
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.alternativeEngines[connection] == nil {
		alternative, err := engine.New(c.Engine, connection, 1)
		if err != nil {
			return nil, err
		}
		d.alternativeEngines[connection] = alternative
	}
	return d.alternativeEngines[connection], nil
}

func (c *Credential) newFieldError(field string, cause error) error {
	return config.NewFieldError(config.FormatRotationField(c.index, field), cause)
}

// isMisconfigured reports whether the store has refused a request for a cause that a retry does not change.
func isMisconfigured(err error) bool {
	return errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrInvalid)
}
