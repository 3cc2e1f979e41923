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

// readLastChanges returns the last block that changed each key, from fromSequence through the point. After a full
// first page it reads several ranges of blocks at once, since one page per round trip can be slower than the writers.
func (r *snapshotRound) readLastChanges(ctx context.Context) (map[string]uint64, error) {
	var mutex sync.Mutex
	lastChanges := map[string]uint64{}
	readPage := func(ctx context.Context, cursor *wire.ChangeCursor, throughSequence uint64) (next *wire.ChangeCursor, err error) {
		query := &wire.ChangesQuery{KeyOrPrefix: r.prefix, From: cursor, ThroughSequence: &throughSequence}
		var page *wire.ChangePage
		if err := r.sendRequest(ctx, func(ctx context.Context) error {
			answer, err := r.session.read(ctx, r.prefix, &wire.Query{Kind: &wire.Query_Changes{Changes: query}})
			page = answer.Result.GetChanges()
			return err
		}); err != nil {
			return nil, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		for change := range page.IterateChanges() {
			key := r.prefix + change.Suffix
			lastChanges[key] = max(lastChanges[key], change.Sequence)
		}
		return page.GetNext(), nil
	}
	first, err := readPage(ctx, &wire.ChangeCursor{Sequence: r.fromSequence}, r.point.Sequence)
	if err != nil || first == nil || first.Sequence > r.point.Sequence {
		return lastChanges, err
	}
	readers, readContext := errgroup.WithContext(ctx)
	for blockCount := (r.point.Sequence-first.Sequence)/snapshotConcurrency + 1; first.Sequence <= r.point.Sequence; first = (&wire.ChangeCursor{Sequence: first.Sequence + blockCount}) {
		cursor, throughSequence := first, min(first.Sequence+blockCount-1, r.point.Sequence)
		readers.Go(func() (err error) {
			for cursor != nil && err == nil {
				cursor, err = readPage(readContext, cursor, throughSequence)
			}
			return err
		})
	}
	return lastChanges, readers.Wait()
}
