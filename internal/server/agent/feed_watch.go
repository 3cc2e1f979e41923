package agent

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/keylist"
)

// feedWatch is one watch of a changeFeed. Its predecessors are the earlier watches that it overlaps.
type feedWatch struct {
	// target is a key, or a prefix that ends with a slash.
	target  string
	watcher *client.Watcher
	// forwardedCursors has, by target, the position up to which predecessors have forwarded the changes.
	forwardedCursors map[string]client.Cursor
	// done is closed once forwardedCursors and the watcher's cursor are final.
	done chan struct{}
	// isDenied is guarded by the feed's mutex.
	isDenied bool
}

// startFeedWatch starts at from, or at the cursor of a predecessor that is behind it.
func startFeedWatch(
	ctx context.Context, session *client.Session, target string, from client.Cursor, predecessors []*feedWatch,
) (*feedWatch, error) {
	for _, predecessor := range predecessors {
		if cursor := predecessor.watcher.GetCursor(); from.Sequence == 0 || isCursorBefore(cursor, from) {
			from = cursor
		}
	}
	watcher, err := session.Watch(ctx, target, client.WatchOptions{From: from})
	if err != nil {
		return nil, err
	}
	return &feedWatch{
		target: target, watcher: watcher, forwardedCursors: map[string]client.Cursor{}, done: make(chan struct{}),
	}, nil
}

// forwardChanges waits for the end of predecessors, and then sends the changes that those have not sent. It returns the
// error that has ended the watch.
func (w *feedWatch) forwardChanges(
	ctx context.Context, session *client.Session, predecessors []*feedWatch, queue batchQueue,
) error {
	defer close(w.done)
	defer w.watcher.Close()
	for _, predecessor := range predecessors {
		<-predecessor.done
		w.recordForwarded(predecessor.target, predecessor.watcher.GetCursor())
		for target, cursor := range predecessor.forwardedCursors {
			w.recordForwarded(target, cursor)
		}
	}
	listChanges := func(from client.Cursor) iter.Seq2[client.Change, error] {
		return func(yield func(client.Change, error) bool) {
			session.ListChanges(ctx, w.target, from)(func(change client.Change, err error) bool {
				return err == nil && w.isForwarded(change) || yield(change, err)
			})
		}
	}
	for ctx.Err() == nil {
		changes, err := w.watcher.Next(ctx)
		if err != nil && !errors.Is(err, client.ErrNoQuorum) {
			return err
		}
		if changes = slices.DeleteFunc(changes, w.isForwarded); len(changes) > 0 {
			if err := queue.sendBatch(ctx, changes, listChanges); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

func (w *feedWatch) recordForwarded(target string, cursor client.Cursor) {
	if isCursorBefore(w.watcher.GetCursor(), cursor) && isCursorBefore(w.forwardedCursors[target], cursor) {
		w.forwardedCursors[target] = cursor
	}
}

func (w *feedWatch) isForwarded(change client.Change) bool {
	for target := range keylist.IterateCoveringTargets(change.Key) {
		if !isCursorBefore(w.forwardedCursors[target], change.Cursor) {
			return true
		}
	}
	return false
}

func isCursorBefore(first, second client.Cursor) bool {
	return cmp.Or(cmp.Compare(first.Sequence, second.Sequence), cmp.Compare(first.Offset, second.Offset)) < 0
}
