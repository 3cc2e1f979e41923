package leases

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/semaphore"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/base/redact"
	"github.com/rivenmoor/heptad/internal/server/rotator/engine"
)

const (
	// NamespaceSuffix turns the namespace of a mount into that of its records.
	NamespaceSuffix = "-keys"

	// maxCallCount bounds the concurrent calls on one database. The reaper has a further connection.
	maxCallCount = 8
)

var (
	// ErrNoLease reports a lease that has never existed, or has ended.
	ErrNoLease = errors.New("lease not found")
	// ErrNotHolder reports a lease of another identity.
	ErrNotHolder = errors.New("the lease belongs to another identity")
	// ErrDropPending reports a revocation that is saved. A reaper repeats the drop until it succeeds.
	ErrDropPending = errors.New("the revocation is saved, but the user is not yet dropped")
)

// Manager operates on the leases of one mount. Any number of processes can have one. It is safe for concurrent use.
type Manager struct {
	store Store
	// namespace holds the records. clusterTag is in the name of each user, and changes with a restore.
	namespace, clusterTag string
	getTime               func() time.Time
	newEngine             func(connection string, maxConnections int) (engine.LeaseEngine, error)

	mutex     sync.Mutex
	databases map[string]*database
}

// database is the access through one version of a connection's record.
type database struct {
	engine.LeaseEngine
	engineName string
	version    uint64
	callSlots  *semaphore.Weighted
}

// NewManager returns a manager for the mount of mountNamespace, without any I/O. timeout bounds each request to the
// cluster. The caller must call Close.
func NewManager(session *client.Session, mountNamespace string, timeout time.Duration) *Manager {
	namespace := mountNamespace + NamespaceSuffix
	store := sessionStore{session: session, root: namespace + "/", timeout: timeout}
	return newManager(store, namespace, session.GetClient().GetTrust().GetClusterID())
}

func newManager(store Store, namespace, clusterID string) *Manager {
	return &Manager{
		store: store, namespace: namespace, clusterTag: computeTag(clusterTagLength, clusterID, namespace),
		getTime: time.Now, newEngine: engine.NewLeaseEngine, databases: map[string]*database{},
	}
}

// Close closes the database connections, without waiting for a server that does not answer.
func (m *Manager) Close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, d := range m.databases {
		go d.Close()
	}
	clear(m.databases)
}

// getDatabase returns the access through the latest version of a connection's record that any caller has read.
func (m *Manager) getDatabase(name string, entry Entry) (*database, error) {
	key := m.namespace + "/" + ConnectionPrefix + name
	if entry.Value == nil {
		return nil, cmp.Or(entry.Err, fmt.Errorf("%s has no value, expected the administrator's URL", key))
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := m.databases[name]
	if previous != nil && previous.version >= entry.Version {
		return previous, nil
	}
	d := &database{version: entry.Version, callSlots: semaphore.NewWeighted(maxCallCount)}
	var err error
	if d.engineName, err = engine.GetLeaseEngineName(string(entry.Value)); err == nil {
		d.LeaseEngine, err = m.newEngine(string(entry.Value), maxCallCount+1)
	}
	if err != nil {
		return nil, fmt.Errorf("the value of %s: %w", key, err)
	}
	if previous != nil { // Calls in progress keep their engine.
		time.AfterFunc(time.Minute, previous.Close)
	}
	m.databases[name] = d
	return d, nil
}

// openDatabase is getDatabase for the connection's current record.
func (m *Manager) openDatabase(ctx context.Context, name string) (*database, error) {
	entries, err := m.store.ReadRecords(ctx, ConnectionPrefix+name)
	if err != nil {
		return nil, err
	}
	return m.getDatabase(name, entries[0])
}

// runLocked calls run in one of the slots for calls, with the lock of username.
func (d *database) runLocked(ctx context.Context, username string, run func(engine.UserLock) error) error {
	if err := d.callSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer d.callSlots.Release(1)
	lock, err := d.LockUser(ctx, username)
	if err != nil {
		return err
	}
	defer lock.Close()
	return run(lock)
}

// prepareRole returns the database of a valid role and the installation's ID, which it creates if there is none.
func (m *Manager) prepareRole(ctx context.Context, role Role) (_ *database, installationID []byte, _ error) {
	for {
		entries, err := m.store.ReadRecords(ctx, ConnectionPrefix+role.Connection, installationName)
		if err != nil {
			return nil, nil, err
		}
		d, err := m.getDatabase(role.Connection, entries[0])
		if err == nil {
			err = role.Check(d.engineName)
		}
		if err != nil {
			return nil, nil, cmp.Or(entries[0].Err, fmt.Errorf("%w: %w", client.ErrInvalid, err))
		}
		if entries[1].Value != nil || entries[1].Err != nil {
			return d, entries[1].Value, entries[1].Err
		}
		creation := Write{Name: installationName, Value: []byte(rand.Text()), ExpectedVersion: entries[1].Version}
		if err := m.store.Commit(ctx, creation); err != nil && !errors.Is(err, client.ErrConflict) {
			return nil, nil, err
		}
	}
}

// PutRole checks role against its connection's record, and saves it unless it is unchanged. It does not connect.
func (m *Manager) PutRole(ctx context.Context, name string, role Role) error {
	if err := cmp.Or(CheckName(name), CheckName(role.Connection)); err != nil {
		return err
	}
	if _, _, err := m.prepareRole(ctx, role); err != nil {
		return err
	}
	entries, err := m.store.ReadRecords(ctx, RolePrefix+name)
	if err != nil {
		return err
	}
	encoded, _ := json.Marshal(role) // Role.Check has encoded it.
	if slices.Equal(entries[0].Value, encoded) {
		return nil
	}
	return m.store.Commit(ctx, Write{Name: RolePrefix + name, Value: encoded, ExpectedVersion: entries[0].Version})
}

// Request identifies a caller that may use a role.
type Request struct {
	// Holder is the caller's SPIFFE ID.
	Holder, RoleName string
	// Role is needed only by Issue and Renew.
	Role Role
	// MaxExpiryTime, unless it is zero, is a limit besides the role's.
	MaxExpiryTime time.Time
}

// computeExpiry returns now plus ttl, or the limit of a lease that was issued at issueTime.
func (r *Request) computeExpiry(issueTime, now time.Time, ttl time.Duration) time.Time {
	limit := issueTime.Add(r.Role.MaxTTL.Duration)
	return slices.MinFunc([]time.Time{now.Add(ttl), limit, cmp.Or(r.MaxExpiryTime, limit)}, time.Time.Compare).Round(0)
}

// Credential is a new lease and its user's password, which exists nowhere else.
type Credential struct {
	redact.Marker
	Lease    Lease
	Password string
}

// Issue saves a lease and creates its user.
func (m *Manager) Issue(ctx context.Context, request Request) (*Credential, error) {
	role := request.Role
	d, installationID, err := m.prepareRole(ctx, role)
	if err != nil {
		return nil, err
	}
	credential := &Credential{Password: engine.GeneratePassword(), Lease: Lease{
		Username: m.generateUsername(installationID), Role: request.RoleName, Connection: role.Connection,
		Holder: request.Holder, RevocationStatements: role.RevocationStatements,
	}}
	lease, isSaved := &credential.Lease, false
	err = d.runLocked(ctx, lease.Username, func(lock engine.UserLock) error {
		lease.IssueTime = m.getTime().Round(0)
		lease.ExpiryTime = request.computeExpiry(lease.IssueTime, lease.IssueTime, role.DefaultTTL.Duration)
		if err := m.store.Commit(ctx, lease.buildWrite()); err != nil {
			return err
		}
		isSaved = true
		return lock.CreateUser(ctx,
			engine.NewUser{Password: credential.Password, ExpiryTime: lease.ExpiryTime, Statements: role.CreationStatements})
	})
	if err == nil && lease.isDue(m.getTime()) {
		err = fmt.Errorf("the creation of the user took longer than default_ttl=%s", role.DefaultTTL)
	}
	if err == nil {
		return credential, nil
	}
	if isSaved { // If this fails too, the lease expires. Nobody has its password.
		_, _ = m.MarkEnded(context.WithoutCancel(ctx), lease.Username)
	}
	return nil, err
}

// readLeases returns nil for each user without a lease.
func (m *Manager) readLeases(ctx context.Context, usernames ...string) ([]*Lease, error) {
	names := make([]string, len(usernames))
	for index, username := range usernames {
		names[index] = leasePrefix + username
	}
	entries, err := m.store.ReadRecords(ctx, names...)
	if err != nil {
		return nil, err
	}
	found := make([]*Lease, len(entries))
	for index, entry := range entries {
		if entry.Err != nil {
			return nil, entry.Err
		}
		found[index] = parseLease(names[index], entry)
	}
	return found, nil
}

// readOwnLease returns the record of a lease in any state, if it has the request's role and holder.
func (m *Manager) readOwnLease(ctx context.Context, request Request, username string) (*Lease, error) {
	if !IsUsername(username) {
		return nil, ErrNoLease
	}
	found, err := m.readLeases(ctx, username)
	switch {
	case err != nil:
		return nil, err
	case found[0] == nil || found[0].Role != request.RoleName:
		return nil, ErrNoLease
	case found[0].Holder != request.Holder:
		return nil, ErrNotHolder
	}
	return found[0], nil
}

// IsActive reports whether lease has not ended. A restore ends every lease, because it can lose a revocation.
func (m *Manager) IsActive(lease *Lease) bool { return m.isActiveAt(lease, m.getTime()) }

func (m *Manager) isActiveAt(lease *Lease, now time.Time) bool {
	return !lease.isDue(now) && getClusterTag(lease.Username) == m.clusterTag
}

// LookUp returns the active lease of username.
func (m *Manager) LookUp(ctx context.Context, request Request, username string) (*Lease, error) {
	lease, err := m.readOwnLease(ctx, request, username)
	if err == nil && !m.IsActive(lease) {
		return nil, ErrNoLease
	}
	return lease, err
}

// Renew makes a lease expire after increment, or for 0 after the role's default, within the role's present maximum.
func (m *Manager) Renew(
	ctx context.Context, request Request, username string, increment time.Duration,
) (*Lease, error) {
	lease, err := m.LookUp(ctx, request, username)
	if err != nil {
		return nil, err
	}
	d, err := m.openDatabase(ctx, lease.Connection)
	if err != nil {
		return nil, err
	}
	// The lock orders the changes of the database like those of the record.
	err = d.runLocked(ctx, username, func(lock engine.UserLock) (err error) {
		for err = client.ErrConflict; errors.Is(err, client.ErrConflict); {
			if lease, err = m.LookUp(ctx, request, username); err != nil {
				return err
			}
			lease.RenewalTime = m.getTime().Round(0)
			ttl := cmp.Or(increment, request.Role.DefaultTTL.Duration)
			lease.ExpiryTime = request.computeExpiry(lease.IssueTime, lease.RenewalTime, ttl)
			err = m.store.Commit(ctx, lease.buildWrite())
		}
		if err != nil {
			return err
		}
		return lock.SetExpiry(ctx, lease.ExpiryTime)
	})
	if errors.Is(err, engine.ErrUnknownUser) { // The database was restored, or its administrator has dropped the user.
		_, err = m.MarkEnded(ctx, username)
		return nil, cmp.Or(err, ErrNoLease)
	}
	if err == nil && !m.IsActive(lease) { // The role's maximum has decreased.
		return nil, ErrNoLease
	}
	return lease, err
}
