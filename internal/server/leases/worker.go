package leases

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/server/rotator/engine"
)

const (
	// idleInterval spaces the searches for due leases.
	idleInterval = 250 * time.Millisecond
	// sweepInterval spaces the searches for users without leases, and the announcements.
	sweepInterval = 5 * time.Second
	// takeoverDelay is how long another cluster must be absent from a database before its users are dropped.
	takeoverDelay = 3 * sweepInterval
	// databaseTimeout bounds one drop or one sweep.
	databaseTimeout = 10 * time.Second
	// maxBatchDuration is after how long a batch starts no further drop. It also bounds the pause after a batch.
	maxBatchDuration = time.Second
	// minDropDelay and maxDropDelay bound the time between two attempts to drop one user. Their number has no limit.
	minDropDelay = time.Second
	maxDropDelay = 10 * time.Second
)

// worker is the part of a Reaper for one connection.
type worker struct {
	*Reaper
	connection string
	sweepTime  time.Time
	// orphans holds the users that had no lease in the reaper's copy at the last sweep.
	orphans map[string]bool
	// absenceTimes holds, by tag, since when each other cluster with users has been absent at every sweep.
	absenceTimes map[string]time.Time
	failures     map[string]*dropFailure
}

type dropFailure struct {
	backoff   retry.Backoff
	retryTime time.Time
}

func newWorker(reaper *Reaper, connection string) *worker {
	return &worker{Reaper: reaper, connection: connection, failures: map[string]*dropFailure{}}
}

// runSteps pauses after each batch for as long as the batch took, and at least for idleInterval. So a mass expiry uses
// one connection or one transaction of the cluster, for at most half of the time.
func (w *worker) runSteps(ctx context.Context) {
	logger := w.logger.With("connection", w.connection)
	sweepLog, dropLog := errorLog{logger: logger}, errorLog{logger: logger}
	for ctx.Err() == nil {
		sweepLog.reportResult(ctx, "cannot list the database's users; retrying", w.sweepIfDue(ctx))
		pause := idleInterval
		if usernames := w.selectBatch(); len(usernames) > 0 {
			startTime := w.getTime()
			err := w.dropBatch(ctx, usernames)
			dropLog.reportResult(ctx, "cannot drop the users of ended leases; retrying", err)
			pause = min(max(w.getTime().Sub(startTime), idleInterval), maxBatchDuration)
		}
		retry.SleepFor(ctx, pause)
	}
}

func buildAnnouncement(clusterTag string) string { return "heptad-leases-" + clusterTag }

// sweepIfDue announces this cluster, and finds the users without leases and the other clusters that are absent.
func (w *worker) sweepIfDue(ctx context.Context) error {
	now := w.getTime()
	if elapsed := now.Sub(w.sweepTime); elapsed >= 0 && elapsed < sweepInterval {
		return nil
	}
	previousAbsenceTimes := w.absenceTimes
	w.sweepTime, w.orphans, w.absenceTimes = now, map[string]bool{}, map[string]time.Time{}
	w.recordMutex.Lock()
	entry, isCurrent := w.connections[w.connection], now.Sub(w.refreshTime) < takeoverDelay
	w.recordMutex.Unlock()
	if entry.Value == nil { // The connection was deleted. dropBatch reports it if it has leases.
		return nil
	}
	d, err := w.getDatabase(w.connection, entry)
	if err != nil {
		return err
	}
	if !isCurrent { // A cluster without a quorum may have been replaced by a restore.
		d.Withdraw()
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, databaseTimeout)
	defer cancel()
	// An announcement fails once after a restart of the database, and must not wait for the next sweep.
	if d.Announce(ctx, buildAnnouncement(w.clusterTag)) != nil {
		if err := d.Announce(ctx, buildAnnouncement(w.clusterTag)); err != nil {
			return err
		}
	}
	usernames, err := d.ListUsers(ctx)
	if err != nil {
		return err
	}
	for tag := range w.classifyUsers(usernames) {
		isAnnounced, err := d.IsAnnounced(ctx, buildAnnouncement(tag))
		if err != nil {
			return err
		}
		if !isAnnounced {
			w.absenceTimes[tag] = cmp.Or(previousAbsenceTimes[tag], now)
		}
	}
	return nil
}

// classifyUsers fills w.orphans from the database's usernames, and returns the tags of the other clusters that have
// orphans or leases.
func (w *worker) classifyUsers(usernames []string) (otherTags map[string]bool) {
	w.recordMutex.Lock()
	defer w.recordMutex.Unlock()
	otherTags = map[string]bool{}
	for _, username := range usernames {
		if w.leases[username] == nil && w.isGeneratedUsername(username, w.installationID) {
			w.orphans[username], otherTags[getClusterTag(username)] = true, true
		}
	}
	for username := range w.leases {
		otherTags[getClusterTag(username)] = true
	}
	delete(otherTags, w.clusterTag)
	maps.DeleteFunc(w.failures, func(username string, _ *dropFailure) bool {
		return w.leases[username] == nil && !w.orphans[username]
	})
	return otherTags
}

// mayDropUser reports whether the cluster that has created username is this one, or has been absent for long. Another
// cluster with the same records is a predecessor that a restore has replaced, or a live copy.
func (w *worker) mayDropUser(username string) bool {
	absenceTime, isAbsent := w.absenceTimes[getClusterTag(username)]
	return getClusterTag(username) == w.clusterTag || (isAbsent && w.sweepTime.Sub(absenceTime) >= takeoverDelay)
}

// selectBatch returns candidates for a drop. Revocations and orphans precede expiries. The order is otherwise random,
// so that concurrent reapers share the work.
func (w *worker) selectBatch() []string {
	now := w.getTime()
	isReady := func(username string) bool {
		failure := w.failures[username]
		return w.mayDropUser(username) && (failure == nil || !now.Before(failure.retryTime))
	}
	var urgent, expired []string
	for username := range w.orphans {
		if isReady(username) && len(urgent) < maxBatchLength {
			urgent = append(urgent, username)
		}
	}
	w.recordMutex.Lock()
	defer w.recordMutex.Unlock()
	for username, lease := range w.leases {
		switch {
		case lease.Connection != w.connection || w.orphans[username] || w.isActiveAt(lease, now) || !isReady(username):
		case lease.IsEnded && len(urgent) < maxBatchLength:
			urgent = append(urgent, username)
		case len(expired) < maxBatchLength:
			expired = append(expired, username)
		}
	}
	batch := slices.Concat(urgent, expired)
	return batch[:min(len(batch), maxBatchLength)]
}

// dropBatch marks the leases of usernames that are due, drops their users and those without leases, and then removes
// the records. An orphan was listed before this read, and every lease is saved before its user is created, so an
// orphan without a record has lost it.
func (w *worker) dropBatch(ctx context.Context, usernames []string) error {
	d, err := w.openDatabase(ctx, w.connection)
	if err != nil {
		return err
	}
	found, err := w.markLeases(ctx, usernames, func(lease *Lease) bool { return !w.IsActive(lease) })
	if err != nil {
		return err
	}
	var purges []Write
	var dropErr error
	dropped := w.dropTogether(ctx, d, usernames, found)
	startTime := w.getTime()
	for index, username := range usernames {
		if slices.Contains(dropped, username) {
			continue
		}
		if w.getTime().Sub(startTime) >= maxBatchDuration {
			if dropErr != nil {
				dropErr = errors.Join(dropErr, w.disableUsers(ctx, d, usernames[index:], found[index:]))
			}
			break
		}
		if lease := found[index]; !w.needsDrop(username, lease) {
			w.updateCopy(username, lease)
		} else if err := w.attemptDrop(ctx, d, cmp.Or(lease, &Lease{Username: username})); err != nil {
			dropErr = fmt.Errorf("username=%s: %w", username, err)
		} else {
			dropped = append(dropped, username)
		}
	}
	for _, username := range dropped {
		if found[slices.Index(usernames, username)] != nil {
			purges = append(purges, Write{Name: leasePrefix + username})
		}
		w.updateCopy(username, nil)
	}
	if len(purges) > 0 {
		if err = w.store.Commit(ctx, purges...); err != nil {
			for index, lease := range found { // No change of these records will return them to the copy.
				w.updateCopy(usernames[index], lease)
			}
		}
	}
	return cmp.Or(dropErr, err)
}

// dropTogether returns those of usernames that the engine has dropped at once. It omits the users whose drops have
// failed before, which would probably fail all.
func (w *worker) dropTogether(ctx context.Context, d *database, usernames []string, found []*Lease) []string {
	statementsByUser := map[string][]string{}
	for index, username := range usernames {
		if w.needsDrop(username, found[index]) && w.failures[username] == nil {
			statementsByUser[username] = cmp.Or(found[index], &Lease{}).RevocationStatements
		}
	}
	dropper, canDropTogether := d.LeaseEngine.(engine.BatchDropper)
	if !canDropTogether || len(statementsByUser) < 2 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, databaseTimeout)
	defer cancel()
	return dropper.DropUsers(ctx, statementsByUser)
}

// needsDrop reports whether username is an orphan, or has an ended lease of this connection. lease is its record or
// nil.
func (w *worker) needsDrop(username string, lease *Lease) bool {
	if lease == nil {
		return w.orphans[username]
	}
	return lease.IsEnded && lease.Connection == w.connection
}

// disableUsers disables the rest of a batch after a slow, failed drop. The lock that has blocked one drop can block
// each of them for databaseTimeout, during which the remaining users would keep their sessions.
func (w *worker) disableUsers(ctx context.Context, d *database, usernames []string, found []*Lease) (err error) {
	ctx, cancel := context.WithTimeout(ctx, databaseTimeout)
	defer cancel()
	for index, username := range usernames {
		if w.needsDrop(username, found[index]) && ctx.Err() == nil {
			err = cmp.Or(d.DisableUser(ctx, username), err)
		}
	}
	return err
}

// attemptDrop delays the next attempt for the user after a failure, so that it does not hold up the others.
func (w *worker) attemptDrop(ctx context.Context, d *database, lease *Lease) error {
	ctx, cancel := context.WithTimeout(ctx, databaseTimeout)
	defer cancel()
	err := d.DropUser(ctx, lease.Username, lease.RevocationStatements)
	if err != nil {
		failure := cmp.Or(w.failures[lease.Username],
			&dropFailure{backoff: retry.Backoff{MinDelay: minDropDelay, MaxDelay: maxDropDelay}})
		failure.retryTime, w.failures[lease.Username] = w.getTime().Add(failure.backoff.DrawDelay()), failure
	}
	return err
}

// updateCopy records the result of a read, unless the reaper has seen a later version. lease is nil for a removal.
func (w *worker) updateCopy(username string, lease *Lease) {
	delete(w.orphans, username)
	w.recordMutex.Lock()
	defer w.recordMutex.Unlock()
	if known := w.leases[username]; lease == nil || lease.IsPurged {
		delete(w.leases, username)
	} else if known == nil || known.version <= lease.version {
		w.leases[username] = lease
	}
}
