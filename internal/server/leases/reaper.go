package leases

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/base/retry"
)

const (
	// refreshInterval spaces the reads of changed records.
	refreshInterval = time.Second
	// maxRefreshDelay bounds that interval after errors.
	maxRefreshDelay = 5 * time.Second
)

// Reaper drops the users whose leases have ended, and those without a lease. It has no durable state, and any number
// can run on one namespace. Its copy of the records only selects candidates: each drop follows a verified read.
type Reaper struct {
	*Manager
	logger *slog.Logger
	// sequence and workers belong to refreshRecords.
	sequence uint64
	workers  map[string]*worker

	recordMutex    sync.Mutex
	leases         map[string]*Lease
	connections    map[string]Entry
	installationID []byte
	// refreshTime is when the copy was last complete.
	refreshTime time.Time
}

// NewReaper returns a reaper without any I/O.
func NewReaper(manager *Manager, logger *slog.Logger) *Reaper {
	return &Reaper{
		Manager: manager, logger: logger.With("namespace", manager.namespace), workers: map[string]*worker{},
		leases: map[string]*Lease{}, connections: map[string]Entry{},
	}
}

// Run works until ctx ends. Each connection has its own goroutine, so a database that is down delays no other.
func (r *Reaper) Run(ctx context.Context) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	backoff, log := retry.Backoff{MinDelay: refreshInterval, MaxDelay: maxRefreshDelay}, errorLog{logger: r.logger}
	for ctx.Err() == nil {
		newWorkers, err := r.refreshRecords(ctx)
		for _, w := range newWorkers {
			goroutines.Go(func() { w.runSteps(ctx) })
		}
		if err == nil {
			backoff.Reset()
		}
		log.reportResult(ctx, "cannot read the database leases; retrying", err)
		retry.SleepFor(ctx, backoff.AdvanceBound())
	}
}

// refreshRecords updates the copy, and returns a worker for each connection that it has not seen before.
func (r *Reaper) refreshRecords(ctx context.Context) (newWorkers []*worker, _ error) {
	entries, sequence, err := r.store.ReadChanges(ctx, "", r.sequence)
	if errors.Is(err, client.ErrCursorTooOld) {
		r.sequence = 0
		entries, sequence, err = r.store.ReadChanges(ctx, "", 0)
	}
	r.recordMutex.Lock()
	defer r.recordMutex.Unlock()
	if err == nil {
		if r.sequence == 0 {
			r.installationID = nil
			clear(r.leases)
			clear(r.connections)
		}
		r.sequence, r.refreshTime = sequence, r.getTime()
	}
	for name, entry := range entries {
		connection := r.applyChange(name, entry)
		if connection != "" && r.workers[connection] == nil {
			r.workers[connection] = newWorker(r, connection)
			newWorkers = append(newWorkers, r.workers[connection])
		}
	}
	return newWorkers, err
}

// applyChange copies one record, and returns the connection that it names, or "".
func (r *Reaper) applyChange(name string, entry Entry) string {
	if connection, isConnection := strings.CutPrefix(name, ConnectionPrefix); isConnection {
		r.connections[connection] = entry
		return connection
	}
	if name == installationName {
		r.installationID = entry.Value
	}
	if username, isLease := strings.CutPrefix(name, leasePrefix); isLease {
		delete(r.leases, username)
		if lease := parseLease(name, entry); lease != nil {
			r.leases[username] = lease
			return lease.Connection
		}
	}
	return ""
}

// HasLease reports whether the copy has the lease of username, or may lack it because it predates issueTime.
func (r *Reaper) HasLease(username string, issueTime time.Time) bool {
	r.recordMutex.Lock()
	defer r.recordMutex.Unlock()
	return r.leases[username] != nil || r.refreshTime.Before(issueTime.Add(time.Minute))
}

// CountOverdue returns the number of leases whose users await their drop, according to the copy.
func (r *Reaper) CountOverdue() (overdueCount int) {
	r.recordMutex.Lock()
	defer r.recordMutex.Unlock()
	for _, lease := range r.leases {
		if !r.IsActive(lease) {
			overdueCount++
		}
	}
	return overdueCount
}

// errorLog logs a repeated operation's errors, at most once a minute.
type errorLog struct {
	logger  *slog.Logger
	logTime time.Time
}

func (l *errorLog) reportResult(ctx context.Context, message string, err error) {
	if err != nil && ctx.Err() == nil && time.Since(l.logTime) >= time.Minute {
		l.logTime = time.Now()
		l.logger.Warn(message, "error", err)
	}
}
