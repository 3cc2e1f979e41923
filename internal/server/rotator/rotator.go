// Package rotator replaces database passwords on a schedule and publishes them in the store. It is an
// ordinary client without local state, and runs the steps that package credrotation decides.
package rotator

import (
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

// attemptsPerConnection keeps a database busy while other attempts wait for the store, and lets their
// writes share frames.
const attemptsPerConnection = 8

// Rotator rotates the credentials of one configuration. It is safe for concurrent use.
type Rotator struct {
	session *client.Session
	// readTimeout bounds each read outside an attempt.
	readTimeout time.Duration
	logger      *slog.Logger
	metrics     *metrics
	credentials []*Credential
	databases   []*database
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
}

// database is what the credentials with one engine and connection_key share.
type database struct {
	credentials    []*Credential
	maxConnections int
	// A database that does not answer fills only its own slots.
	attemptSlots, connectionSlots *semaphore.Weighted

	mutex sync.Mutex
	// engine was created from engineVersion of the connection_key.
	engine        engine.Engine
	engineVersion uint64
}

// New returns a rotator, without any I/O. The caller must call Close.
func New(settings *config.Rotator, session *client.Session, readTimeout time.Duration, logger *slog.Logger) *Rotator {
	r := &Rotator{session: session, readTimeout: readTimeout, logger: logger, metrics: newMetrics()}
	databases := map[[2]string]*database{}
	for index := range settings.Rotations {
		rotation := &settings.Rotations[index]
		name := [2]string{rotation.Engine, rotation.ConnectionKey}
		if databases[name] == nil {
			databases[name] = newDatabase(rotation.Engine, settings.MaxConnections)
			r.databases = append(r.databases, databases[name])
		}
		credential := &Credential{
			Rotation: rotation, rotator: r, database: databases[name], index: index, stateKey: settings.GetStateKey(rotation),
			policy: credrotation.Policy{Usernames: rotation.Usernames, Period: rotation.Period.Duration, LockTimeout: rotation.GetTimeout()},
		}
		credential.dueTimeNs.Store(time.Now().UnixNano())
		r.credentials = append(r.credentials, credential)
		credential.database.credentials = append(credential.database.credentials, credential)
	}
	return r
}

func newDatabase(engineName string, maxConnections int) *database {
	maxAttempts := maxConnections * attemptsPerConnection
	if engineName == config.EngineCommand { // A program may need the whole timeout, which leaves none for a queue.
		maxAttempts = maxConnections
	}
	return &database{
		maxConnections:  maxConnections,
		attemptSlots:    semaphore.NewWeighted(int64(maxAttempts)),
		connectionSlots: semaphore.NewWeighted(int64(maxConnections)),
	}
}

// Close closes the database connections, without waiting for a server that does not answer.
func (r *Rotator) Close() {
	for _, database := range r.databases {
		if database.engine != nil {
			go database.engine.Close()
		}
	}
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
		if d.engine != nil {
			go d.engine.Close()
		}
		d.engine, d.engineVersion = replacement, connection.Version
	}
	return d.engine, nil
}

func (c *Credential) newFieldError(field string, cause error) error {
	return config.NewFieldError(config.FormatRotationField(c.index, field), cause)
}

// isMisconfigured reports whether the store has refused a request for a cause that a retry does not change.
func isMisconfigured(err error) bool {
	return errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrInvalid)
}
