// Package delivery hands secrets to programs that have no client: as files in a directory, or as the
// environment of a process.
package delivery

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/secretfile"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// idleInterval is the longest time between updates.
	idleInterval = 15 * time.Second
	retryDelay   = time.Second
)

// Update takes the keys under a prefix from one point of the log to another.
type Update struct {
	Entries []secretfile.Entry
	// RemovedNames have no value any more.
	RemovedNames []string
	// UnreadableNames have a value that cannot be decrypted now. A complete update follows.
	UnreadableNames []string
	// IsComplete reports that no key other than Entries and UnreadableNames has a value.
	IsComplete bool
	// expiryTimes holds, by name, when those of Entries expire that have an expiry.
	expiryTimes map[string]time.Time
}

// FollowPrefix passes a complete update to apply, then one for each batch of changes. In between it passes
// an empty one each idleInterval, also while a read waits. After a failed read it starts over with a
// complete update, unless handleError returns an error. It returns nil when ctx ends, and never calls
// apply or handleError concurrently.
func FollowPrefix(ctx context.Context, source Source, apply func(Update), handleError func(error) error) error {
	follower := &serialFollower{apply: apply, handleError: handleError}
	defer follower.stop()
	for {
		err := followWatch(ctx, source, follower.applyUpdate, follower.reportError)
		if ctx.Err() != nil {
			return nil
		}
		if err := follower.reportError(err); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(retryDelay):
		}
	}
}

// serialFollower adds the empty updates, from the first other one on.
type serialFollower struct {
	apply       func(Update)
	handleError func(error) error

	mutex     sync.Mutex
	idleTimer *time.Timer
	isStopped bool
}

func (f *serialFollower) applyUpdate(update Update) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isStopped {
		return
	}
	f.apply(update)
	if f.idleTimer != nil {
		f.idleTimer.Stop()
	}
	f.idleTimer = time.AfterFunc(idleInterval, func() { f.applyUpdate(Update{}) })
}

func (f *serialFollower) reportError(err error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.handleError(err)
}

func (f *serialFollower) stop() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isStopped = true
}

func followWatch(ctx context.Context, source Source, apply func(Update), handleError func(error) error) error {
	watcher, err := source.startWatch(ctx)
	if err != nil {
		return err
	}
	defer watcher.Close()
	expiryTimes := map[string]time.Time{}
	recordAndApply := func(update Update) {
		for _, name := range update.RemovedNames {
			delete(expiryTimes, name)
		}
		for _, entry := range update.Entries {
			delete(expiryTimes, entry.Name)
		}
		maps.Copy(expiryTimes, update.expiryTimes)
		apply(update)
	}
	// The watch starts first, so no change falls between it and this read.
	sequence, err := source.ApplySnapshot(ctx, 0, recordAndApply)
	for err == nil && ctx.Err() == nil {
		var fromSequence uint64
		fromSequence, source.ExpectedKeys, err = waitForChange(ctx, watcher, sequence, findEarliestTime(expiryTimes))
		if fromSequence != 0 {
			// Reading only the keys of changes would mix their latest values with the earlier values of keys
			// whose changes are yet to arrive.
			sequence, err = source.ApplySnapshot(ctx, fromSequence, recordAndApply)
		} else if isOutage(err) && ctx.Err() == nil && handleError(err) == nil {
			err = nil // A watch survives an outage, which spares the replicas a complete read by every follower.
		}
	}
	return cmp.Or(err, ctx.Err())
}

func isOutage(err error) bool {
	return errors.Is(err, client.ErrNoQuorum) && GetVerdict(err) == wire.Code_CODE_UNSPECIFIED
}

// waitForChange returns the first block after sequence that may have changed a key, or 0 if there is none yet.
// changedKeys are those that the watcher has reported.
func waitForChange(
	ctx context.Context, watcher *client.Watcher, sequence uint64, expiryTime time.Time,
) (fromSequence uint64, changedKeys []string, err error) {
	expiryContext, cancel := connpool.WithExpiryDeadline(ctx, expiryTime)
	defer cancel()
	changes, err := watcher.Next(expiryContext)
	isExpiryDue := errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil && expiryContext.Err() != nil
	if isExpiryDue && GetVerdict(err) == wire.Code_CODE_UNSPECIFIED {
		return max(sequence+1, watcher.GetCursor().Sequence), nil, nil
	}
	for _, change := range changes {
		if change.Sequence > sequence {
			fromSequence, changedKeys = cmp.Or(fromSequence, change.Sequence), append(changedKeys, change.Key)
		}
	}
	return fromSequence, changedKeys, err
}

// findEarliestTime returns the zero time if times is empty.
func findEarliestTime(times map[string]time.Time) (earliest time.Time) {
	for _, candidate := range times {
		if earliest.IsZero() || candidate.Before(earliest) {
			earliest = candidate
		}
	}
	return earliest
}
