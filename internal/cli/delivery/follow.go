// Package delivery hands secrets to programs that have no client: as files in a directory, or as the
// environment of a process.
package delivery

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/secretfile"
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
	// The watch starts first, so no change falls between it and this read.
	sequence, err := source.ApplySnapshot(ctx, 0, apply)
	if err != nil {
		return err
	}
	for ctx.Err() == nil {
		changes, err := watcher.Next(ctx)
		// A watch survives an outage, which spares the replicas a complete read by every follower.
		isOutage := errors.Is(err, client.ErrNoQuorum) && GetVerdict(err) == wire.Code_CODE_UNSPECIFIED
		if err != nil && (ctx.Err() != nil || !isOutage || handleError(err) != nil) {
			return err
		}
		// Reading only the keys of changes would mix their latest values with the earlier values of keys
		// whose changes are yet to arrive.
		if index := slices.IndexFunc(changes, func(change client.Change) bool { return change.Sequence > sequence }); index >= 0 {
			if sequence, err = source.ApplySnapshot(ctx, changes[index].Sequence, apply); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}
