// Package delivery hands secrets to programs that have no client: as files in a directory, or as the
// environment of a process.
package delivery

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/importexport"
	"github.com/rivenmoor/heptad/internal/secretfile"
)

const (
	// idleInterval is the longest time between updates while a quorum answers. It exceeds the time in
	// which a watcher reports an outage.
	idleInterval = 15 * time.Second
	retryDelay   = time.Second
)

// Update takes the keys under a prefix from one point of the log to another.
type Update struct {
	Entries []secretfile.Entry
	// RemovedNames have no value any more.
	RemovedNames []string
	// IsComplete reports that no key other than Entries has a value.
	IsComplete bool
}

// FollowPrefix passes a complete update to apply, then one for each batch of changes, and an empty one
// after each idleInterval. After a failed read it starts over with a complete update, unless
// handleError returns an error. It returns nil when ctx ends.
func FollowPrefix(ctx context.Context, store importexport.Store, apply func(Update), handleError func(error) error) error {
	for {
		err := followWatch(ctx, store, apply, handleError)
		if ctx.Err() != nil {
			return nil
		}
		if err := handleError(err); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(retryDelay):
		}
	}
}

func followWatch(ctx context.Context, store importexport.Store, apply func(Update), handleError func(error) error) error {
	startContext, cancel := context.WithTimeout(ctx, store.Timeout)
	watcher, err := store.Session.Watch(startContext, store.Prefix, client.WatchOptions{})
	cancel()
	if err != nil {
		return err
	}
	defer watcher.Close()
	// The watch starts first, so no change falls between it and this read.
	snapshot, entries, err := store.ReadSnapshot(ctx, 0)
	if err != nil {
		return err
	}
	apply(Update{Entries: entries, IsComplete: true})
	for sequence := snapshot.Sequence; ctx.Err() == nil; {
		idleContext, cancel := context.WithTimeout(ctx, idleInterval)
		changes, err := watcher.Next(idleContext)
		isIdle := idleContext.Err() != nil
		cancel()
		// A watch survives an outage, which spares the replicas a complete read by every follower.
		if err != nil && !isIdle && (!errors.Is(err, client.ErrNoQuorum) || handleError(err) != nil) {
			return err
		}
		var update Update
		if update, sequence, err = readUpdate(ctx, store, sequence, changes); err != nil {
			return err
		}
		apply(update)
	}
	return ctx.Err()
}

// readUpdate brings the state at sequence to a later point, and returns that point. Reading only the keys
// of changes would mix their latest values with the earlier values of keys whose changes are yet to arrive.
func readUpdate(ctx context.Context, store importexport.Store, sequence uint64, changes []client.Change) (update Update, nextSequence uint64, err error) {
	index := slices.IndexFunc(changes, func(change client.Change) bool { return change.Sequence > sequence })
	if index < 0 {
		return Update{}, sequence, nil
	}
	snapshot, entries, err := store.ReadSnapshot(ctx, changes[index].Sequence)
	update.Entries = entries
	for _, key := range snapshot.RemovedKeys {
		update.RemovedNames = append(update.RemovedNames, strings.TrimPrefix(key, store.Prefix))
	}
	return update, snapshot.Sequence, err
}
