package leases

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/client"
)

// maxBatchLength bounds the leases in one transaction, and between two pauses of a reaper.
const maxBatchLength = 64

// markLeases marks the leases of usernames that shouldEnd accepts. It returns each user's record, or nil. The marks
// are compare-and-swaps, so a concurrent renewal is either seen or refused.
func (m *Manager) markLeases(ctx context.Context, usernames []string, shouldEnd func(*Lease) bool) ([]*Lease, error) {
	for {
		found, err := m.readLeases(ctx, usernames...)
		var ending []*Lease
		for _, lease := range found {
			if lease != nil && !lease.IsEnded && shouldEnd(lease) {
				lease.IsEnded = true
				ending = append(ending, lease)
			}
		}
		if len(ending) > 0 {
			err = m.saveMarks(ctx, ending)
		}
		if !errors.Is(err, client.ErrConflict) {
			return found, err
		}
	}
}

// saveMarks saves the records of ended leases, or purges them if the storage quota has no room for a new version. A
// purge also refuses every renewal, and the sweep finds a user whose drop then fails.
func (m *Manager) saveMarks(ctx context.Context, ended []*Lease) error {
	writes := make([]Write, len(ended))
	for index, lease := range ended {
		writes[index] = lease.buildWrite()
	}
	if err := m.store.Commit(ctx, writes...); !errors.Is(err, client.ErrQuotaExceeded) {
		return err
	}
	for index, lease := range ended {
		writes[index].Value, lease.IsPurged = nil, true
	}
	return m.store.Commit(ctx, writes...)
}

// MarkEnded saves the revocation of the leases of usernames, and returns those that exist. A reaper drops the users.
func (m *Manager) MarkEnded(ctx context.Context, usernames ...string) (ended []*Lease, _ error) {
	for batch := range slices.Chunk(usernames, maxBatchLength) {
		found, err := m.markLeases(ctx, batch, func(*Lease) bool { return true })
		if err != nil {
			return nil, err
		}
		ended = append(ended, slices.DeleteFunc(found, func(lease *Lease) bool { return lease == nil })...)
	}
	return ended, nil
}

// Revoke ends the caller's lease, and drops its user. It returns nil for a lease that does not exist.
func (m *Manager) Revoke(ctx context.Context, request Request, username string) error {
	if _, err := m.readOwnLease(ctx, request, username); errors.Is(err, ErrNoLease) {
		return nil
	} else if err != nil {
		return err
	}
	ended, err := m.MarkEnded(ctx, username)
	if err != nil || len(ended) == 0 {
		return err
	}
	if err := m.dropUser(ctx, ended[0]); err != nil {
		return fmt.Errorf("%w: %s", ErrDropPending, err.Error()) // The cause must not decide on the answer's status.
	}
	_ = m.store.Commit(ctx, Write{Name: leasePrefix + username}) // A reaper repeats it.
	return nil
}

func (m *Manager) dropUser(ctx context.Context, lease *Lease) error {
	d, err := m.openDatabase(ctx, lease.Connection)
	if err != nil {
		return err
	}
	if err := d.callSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer d.callSlots.Release(1)
	return d.DropUser(ctx, lease.Username, lease.RevocationStatements)
}

// ListLeases returns the records of all leases, ordered by role and issue time.
func (m *Manager) ListLeases(ctx context.Context) (found []*Lease, _ error) {
	entries, _, err := m.store.ReadChanges(ctx, leasePrefix, 0)
	for name, entry := range entries {
		if lease := parseLease(name, entry); lease != nil {
			found = append(found, lease)
		}
	}
	slices.SortFunc(found, func(first, second *Lease) int {
		return cmp.Or(strings.Compare(first.Role, second.Role), first.IssueTime.Compare(second.IssueTime))
	})
	return found, err
}

// ListRemaining returns those of usernames whose leases still have records, in the same order.
func (m *Manager) ListRemaining(ctx context.Context, usernames []string) (remaining []string, _ error) {
	for batch := range slices.Chunk(usernames, client.MaxGetManyKeys) {
		found, err := m.readLeases(ctx, batch...)
		if err != nil {
			return usernames, err
		}
		for index, lease := range found {
			if lease != nil {
				remaining = append(remaining, batch[index])
			}
		}
	}
	return remaining, nil
}
