package delivery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/importexport"
	"github.com/rivenmoor/heptad/internal/cli/secretfile"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Source is the keys that a command delivers.
type Source struct {
	importexport.Store
	// IsNeeded, if not nil, selects the names that must be readable. Another unreadable key counts as removed.
	IsNeeded func(name string) bool
}

// GetVerdict returns the code with which a quorum has refused a watch or its certificate, or CODE_UNSPECIFIED if err
// has another origin. The errors of a Source have a verdict only if it covers all the keys.
func GetVerdict(err error) wire.Code {
	verdict, _ := errors.AsType[connpool.CodeError](err)
	return verdict.Code
}

func (s Source) startWatch(ctx context.Context) (*client.Watcher, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	return s.Session.Watch(ctx, s.Prefix+s.KeyName, client.WatchOptions{})
}

// ReadAll returns every key that has a value at one point of the log, in byte order.
func (s Source) ReadAll(ctx context.Context) (entries []secretfile.Entry, err error) {
	_, err = s.ApplySnapshot(ctx, 0, func(update Update) { entries = update.Entries })
	return entries, err
}

// ApplySnapshot passes apply the changes from fromSequence, or all keys for 0, and returns the point that they
// reach. It does so also before it fails for unreadable keys.
func (s Source) ApplySnapshot(
	ctx context.Context, fromSequence uint64, apply func(Update),
) (sequence uint64, err error) {
	snapshot, entries, err := s.readConfirmedSnapshot(ctx, fromSequence)
	if ctx.Err() != nil || (err != nil && len(snapshot.UnreadableKeys) == 0) {
		return 0, cmp.Or(err, ctx.Err())
	}
	update := Update{Entries: entries, IsComplete: fromSequence == 0, expiryTimes: map[string]time.Time{}}
	for key, secret := range snapshot.Secrets {
		if !secret.DeletionTime.IsZero() {
			update.expiryTimes[strings.TrimPrefix(key, s.Prefix)] = secret.DeletionTime
		}
	}
	for _, key := range snapshot.RemovedKeys {
		update.RemovedNames = append(update.RemovedNames, strings.TrimPrefix(key, s.Prefix))
	}
	for _, key := range snapshot.UnreadableKeys {
		if name := strings.TrimPrefix(key, s.Prefix); s.IsNeeded == nil || s.IsNeeded(name) {
			update.UnreadableNames = append(update.UnreadableNames, name)
		} else {
			update.RemovedNames = append(update.RemovedNames, name)
		}
	}
	if apply(update); len(update.UnreadableNames) == 0 {
		return snapshot.Sequence, nil
	}
	if errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrNotFound) { // They concern only a data key's scope.
		err = fmt.Errorf("%w: %v", client.ErrDataKey, err)
	}
	return snapshot.Sequence, err
}

// readConfirmedSnapshot asks a quorum about the whole source after a denial or an absence, because that may be an
// issuer's, or concern only one data key. The get of KeyName also cannot tell a missing key from a missing namespace.
func (s Source) readConfirmedSnapshot(
	ctx context.Context, fromSequence uint64,
) (client.Snapshot, []secretfile.Entry, error) {
	snapshot, entries, err := s.ReadSnapshot(ctx, fromSequence)
	isRefused := len(snapshot.UnreadableKeys) == 0 &&
		(errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrNotFound))
	if isKeyAbsent := s.KeyName != "" && len(snapshot.RemovedKeys) > 0; !isRefused && !isKeyAbsent {
		return snapshot, entries, err
	}
	watcher, accessErr := s.startWatch(ctx)
	if accessErr != nil {
		return client.Snapshot{}, nil, accessErr
	}
	watcher.Close()
	if s.KeyName != "" && errors.Is(err, client.ErrDenied) {
		snapshot.UnreadableKeys = []string{s.Prefix + s.KeyName}
		err = fmt.Errorf("%w: the value may predate the grant; its owner must repeat the undelete: %v",
			client.ErrDataKey, err)
	}
	return snapshot, entries, err
}
