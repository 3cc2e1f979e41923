package client

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/wire"
)

// listKeys returns the keys under the prefix, in byte order.
func (r *snapshotRound) listKeys(ctx context.Context, includesDeleted bool) (keys []string, err error) {
	for key, err := range iteratePages("", func(after string) (page Page, err error) {
		err = r.sendPointRequest(ctx, func(ctx context.Context, point *wire.LogPoint) (err error) {
			page, err = r.session.listPageAt(ctx, point, r.prefix, ListOptions{IsRecursive: true, IncludesDeleted: includesDeleted, After: after})
			return err
		})
		return page, err
	}) {
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// keyChanges summarizes one key's changes in a range of blocks.
type keyChanges struct {
	last wire.PagedChange
	// hasOnlyPuts reports that none has altered an earlier version or the key's metadata.
	hasOnlyPuts bool
}

// readChanges returns the changes of the blocks from fromSequence through lastSequence, by key. After a full first
// page it reads several ranges of blocks at once, since one page per round trip can be slower than the writers.
func (r *snapshotRound) readChanges(ctx context.Context, fromSequence, lastSequence uint64) (map[string]keyChanges, error) {
	var mutex sync.Mutex
	changes := map[string]keyChanges{}
	readPage := func(ctx context.Context, cursor *wire.ChangeCursor, throughSequence uint64) (next *wire.ChangeCursor, err error) {
		query := &wire.ChangesQuery{KeyOrPrefix: r.prefix, From: cursor, ThroughSequence: &throughSequence}
		var page *wire.ChangePage
		request := func(ctx context.Context, point *wire.LogPoint) error {
			answer, err := r.session.read(ctx, r.prefix, &wire.Query{Kind: &wire.Query_Changes{Changes: query}, Point: point})
			page = answer.Result.GetChanges()
			return err
		}
		if r.isPinned && lastSequence == r.point.Sequence { // Any later state has the same page, but the pin must not become idle.
			err = r.sendPointRequest(ctx, request)
		} else {
			err = r.sendRequest(ctx, func(ctx context.Context) error { return request(ctx, nil) })
		}
		if err != nil {
			return nil, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		for change := range page.IterateChanges() {
			key := r.prefix + change.Suffix
			summary, isKnown := changes[key]
			if change.Sequence >= summary.last.Sequence { // The changes of one block arrive in order.
				summary.last = change
			}
			summary.hasOnlyPuts = (summary.hasOnlyPuts || !isKnown) && change.Kind == wire.ChangeKind_CHANGE_KIND_PUT
			changes[key] = summary
		}
		return page.GetNext(), nil
	}
	first, err := readPage(ctx, &wire.ChangeCursor{Sequence: fromSequence}, lastSequence)
	if err != nil || first == nil || first.Sequence > lastSequence {
		return changes, err
	}
	readers, readContext := errgroup.WithContext(ctx)
	for blockCount := (lastSequence-first.Sequence)/snapshotConcurrency + 1; first.Sequence <= lastSequence; first = (&wire.ChangeCursor{Sequence: first.Sequence + blockCount}) {
		cursor, throughSequence := first, min(first.Sequence+blockCount-1, lastSequence)
		readers.Go(func() (err error) {
			for cursor != nil && err == nil {
				cursor, err = readPage(readContext, cursor, throughSequence)
			}
			return err
		})
	}
	return changes, readers.Wait()
}
