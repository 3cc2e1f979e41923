package leases

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/rotator/engine"
)

var errInjected = errors.New("injected fault")

// fakeStore is the records of one cluster. A record's version is the sequence number of its last write.
type fakeStore struct {
	clusterID string
	records   map[string]Entry
	sequence  uint64
	// oldestSequence is the first one from which changes can be read.
	oldestSequence uint64
	// isQuotaFull refuses every new version.
	isQuotaFull bool
}

type fakeUser struct {
	password   string
	expiryTime time.Time
	isDisabled bool
}

// fakeServer is one database. Its CreateUser has two steps, like MySQL's statements.
type fakeServer struct {
	users         map[string]fakeUser
	locks         map[string]chan struct{}
	announcements map[*fakeEngine]string
}

// world is a cluster and its databases, under the clock of synctest.
type world struct {
	t *testing.T
	// mutex guards everything, also in the stores and servers.
	mutex   sync.Mutex
	store   *fakeStore
	servers map[string]*fakeServer
	// writtenText has every log line and every saved record.
	writtenText bytes.Buffer
	// requiresRecords makes every step assert that each user has a record, which only a restore can break.
	requiresRecords bool
}

func (w *world) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.writtenText.Write(line)
}

func (w *world) formatWrittenText() (text string) {
	w.update(func() { text = w.writtenText.String() })
	return text
}

// selectIf returns value if condition holds, and otherwise the zero value.
func selectIf[T any](condition bool, value T) (selected T) {
	if condition {
		return value
	}
	return selected
}

var testRequest = Request{Holder: "spiffe://org1.example/billing", RoleName: "billing", Role: Role{
	Connection: "main", CreationStatements: []string{"CREATE ROLE {{name}} LOGIN PASSWORD '{{password}}'"},
	DefaultTTL: config.Duration{Duration: time.Minute}, MaxTTL: config.Duration{Duration: 3 * time.Minute},
}}

func runWorld(t *testing.T, run func(t *testing.T, w *world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t, servers: map[string]*fakeServer{}, requiresRecords: true}
		w.store = &fakeStore{clusterID: "first", records: map[string]Entry{}, sequence: 1}
		for _, name := range []string{"main", "other"} {
			w.servers[name] = &fakeServer{
				users: map[string]fakeUser{}, locks: map[string]chan struct{}{}, announcements: map[*fakeEngine]string{},
			}
			w.store.records[ConnectionPrefix+name] = Entry{Value: []byte("postgresql://" + name), Version: 1}
		}
		run(t, w)
	})
}

func (w *world) update(change func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	change()
}

// copyStore returns a cluster that was restored from a backup taken now.
func (w *world) copyStore(clusterID string) (restored *fakeStore) {
	w.update(func() {
		w.requiresRecords = false
		restored = &fakeStore{clusterID: clusterID, records: maps.Clone(w.store.records), sequence: w.store.sequence}
	})
	return restored
}

func (w *world) listUsers(server string) (usernames []string) {
	w.update(func() { usernames = slices.Sorted(maps.Keys(w.servers[server].users)) })
	return usernames
}

func (w *world) countRecords(store *fakeStore) (recordCount int) {
	w.update(func() {
		for name, entry := range store.records {
			if strings.HasPrefix(name, leasePrefix) && entry.Value != nil {
				recordCount++
			}
		}
	})
	return recordCount
}

// process is a manager whose every access to the store and the databases passes two fault points.
type process struct {
	*Manager
	world *world
	state *fakeStore
	// inject is called before and after each step, and its error replaces the step or its result.
	inject func(step string, isAfter bool) error
}

func (w *world) newProcess(store *fakeStore, inject func(step string, isAfter bool) error) *process {
	p := &process{world: w, state: store, inject: inject}
	if inject == nil {
		p.inject = func(string, bool) error { return nil }
	}
	p.Manager = newManager(p, "org1/database-keys", store.clusterID)
	p.newEngine = func(connection string, _ int) (engine.LeaseEngine, error) {
		name := strings.TrimPrefix(connection, "postgresql://")
		return &fakeEngine{process: p, name: name, server: w.servers[name]}, nil
	}
	return p
}

// startReaper runs a reaper until stop is called or the test ends.
func (p *process) startReaper() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var goroutine sync.WaitGroup
	goroutine.Go(func() { NewReaper(p.Manager, slog.New(slog.NewTextHandler(p.world, nil))).Run(ctx) })
	stop = func() {
		cancel()
		goroutine.Wait()
		p.Close()
	}
	p.world.t.Cleanup(stop)
	return stop
}

func (p *process) issueLease(t *testing.T) *Credential {
	t.Helper()
	credential, err := p.Issue(t.Context(), testRequest)
	require.NoError(t, err)
	return credential
}

func (p *process) runStep(step string, apply func() error) (err error) {
	if err := p.inject(step, false); err != nil {
		return err
	}
	p.world.update(func() {
		err = apply()
		if users := p.world.servers["main"].users; p.world.requiresRecords && len(users) < 100 {
			for username := range users {
				assert.NotNil(p.world.t, p.state.records[leasePrefix+username].Value, "a user has no record after %s", step)
			}
		}
	})
	return errors.Join(err, p.inject(step, true))
}

func (p *process) ReadRecords(_ context.Context, names ...string) (entries []Entry, _ error) {
	err := p.runStep("store.read", func() error {
		for _, name := range names {
			entries = append(entries, p.state.records[name])
		}
		return nil
	})
	return entries, err
}

func (p *process) Commit(_ context.Context, writes ...Write) error {
	return p.runStep("store.commit", func() error {
		for _, write := range writes {
			isConditional := write.Value != nil || write.ExpectedVersion != 0
			if isConditional && p.state.records[write.Name].Version != write.ExpectedVersion {
				return client.ErrConflict
			}
			if write.Value != nil && p.state.isQuotaFull {
				return client.ErrQuotaExceeded
			}
		}
		p.state.sequence++
		for _, write := range writes {
			p.world.writtenText.Write(write.Value)
			p.state.records[write.Name] = Entry{Value: write.Value, Version: p.state.sequence}
		}
		return nil
	})
}

func (p *process) ReadChanges(_ context.Context, prefix string, sequence uint64) (map[string]Entry, uint64, error) {
	entries := map[string]Entry{}
	err := p.runStep("store.changes", func() error {
		if sequence != 0 && sequence < p.state.oldestSequence {
			return client.ErrCursorTooOld
		}
		if sequence == p.state.sequence {
			return nil
		}
		for name, entry := range p.state.records {
			if strings.HasPrefix(name, prefix) && entry.Version > sequence && (sequence != 0 || entry.Value != nil) {
				entries[name] = entry
			}
		}
		sequence = p.state.sequence
		return nil
	})
	if err != nil {
		return nil, 0, err
	}
	return entries, sequence, nil
}

type fakeEngine struct {
	process *process
	name    string
	server  *fakeServer
}

type fakeLock struct {
	*fakeEngine
	username string
	slot     chan struct{}
}

func (e *fakeEngine) runStep(step string, apply func() error) error {
	return e.process.runStep(e.name+"."+step, apply)
}

func (e *fakeEngine) acquireLock(ctx context.Context, username string) (*fakeLock, error) {
	lock := &fakeLock{fakeEngine: e, username: username}
	e.process.world.update(func() {
		if e.server.locks[username] == nil {
			e.server.locks[username] = make(chan struct{}, 1)
		}
		lock.slot = e.server.locks[username]
	})
	select {
	case lock.slot <- struct{}{}:
		return lock, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (e *fakeEngine) LockUser(ctx context.Context, username string) (engine.UserLock, error) {
	if err := e.runStep("lock", func() error { return nil }); err != nil {
		return nil, err
	}
	return e.acquireLock(ctx, username)
}

func (l *fakeLock) Close() { <-l.slot }

func (l *fakeLock) CreateUser(_ context.Context, user engine.NewUser) error {
	create := func() error {
		l.server.users[l.username] = fakeUser{password: user.Password, expiryTime: user.ExpiryTime}
		return nil
	}
	if err := l.runStep("create", create); err != nil {
		return err
	}
	return l.runStep("grant", create)
}

func (l *fakeLock) SetExpiry(_ context.Context, expiryTime time.Time) error {
	return l.runStep("renew", func() error {
		user, exists := l.server.users[l.username]
		if !exists {
			return engine.ErrUnknownUser
		}
		l.server.users[l.username] = fakeUser{password: user.password, expiryTime: expiryTime}
		return nil
	})
}

func (e *fakeEngine) DropUser(ctx context.Context, username string, _ []string) error {
	lock, err := e.acquireLock(ctx, username)
	if err != nil {
		return err
	}
	defer lock.Close()
	return e.runStep("drop", func() error {
		if user := e.server.users[username]; user.password == "undroppable" {
			return fmt.Errorf("%w: the role owns objects", errInjected)
		}
		delete(e.server.users, username)
		return nil
	})
}

func (e *fakeEngine) DisableUser(_ context.Context, username string) error {
	return e.runStep("disable", func() error {
		if user, exists := e.server.users[username]; exists {
			user.isDisabled = true
			e.server.users[username] = user
		}
		return nil
	})
}

func (e *fakeEngine) ListUsers(context.Context) (usernames []string, _ error) {
	err := e.runStep("list", func() error {
		usernames = slices.Collect(maps.Keys(e.server.users))
		return nil
	})
	return usernames, err
}

func (e *fakeEngine) Announce(_ context.Context, name string) error {
	return e.runStep("announce", func() error {
		e.server.announcements[e] = name
		return nil
	})
}

func (e *fakeEngine) IsAnnounced(_ context.Context, name string) (isAnnounced bool, _ error) {
	err := e.runStep("probe", func() error {
		isAnnounced = slices.Contains(slices.Collect(maps.Values(e.server.announcements)), name)
		return nil
	})
	return isAnnounced, err
}

func (e *fakeEngine) Withdraw() { e.process.world.update(func() { delete(e.server.announcements, e) }) }

func (e *fakeEngine) Close() { e.Withdraw() }

// advanceTime returns once every goroutine has done what was due.
func advanceTime(duration time.Duration) {
	retry.SleepFor(context.Background(), duration)
	synctest.Wait()
}
