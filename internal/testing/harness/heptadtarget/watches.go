package heptadtarget

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/harness/generator"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

func (s *system) ListPage(ctx context.Context, session int, namespace, after string, limit int) (generator.Page, error) {
	page, err := s.sessions[session].ListPage(ctx, namespace, client.ListOptions{IsRecursive: true, After: after, Limit: min(limit, client.MaxPageNames)})
	if err != nil {
		s.countSessionError(session)
		return generator.Page{}, convertReadError(err, namespace+"/")
	}
	return generator.Page(page), nil
}

func (s *system) Reconnect(host int) { s.hosts[host].Reconnect() }

func (s *system) Watch(ctx context.Context, session int, key string) (generator.Watcher, error) {
	watcher, err := s.sessions[session].Watch(ctx, key, client.WatchOptions{})
	if err != nil {
		return nil, convertReadError(err, key)
	}
	return &keyWatcher{Watcher: watcher, key: key}, nil
}

type keyWatcher struct {
	*client.Watcher
	key        string
	changes    []client.Change
	operations []history.Operation
}

func (w *keyWatcher) GetSequence() uint64 { return w.GetCursor().Sequence - 1 }

func (w *keyWatcher) Next(ctx context.Context) ([]history.Operation, error) {
	changes, err := w.AppendNext(ctx, w.changes[:0])
	w.changes = changes
	if err != nil && ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if errors.Is(err, client.ErrNoQuorum) || errors.Is(err, client.ErrRateLimited) {
		return nil, convertReadError(err, w.key)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", generator.ErrWatchEnded, removeKey(err, w.key))
	}
	w.operations = slices.Grow(w.operations[:0], len(changes))
	operations := w.operations[:len(changes)]
	for index, change := range changes {
		outcome := history.Corrupt
		switch {
		case change.Key != w.key:
		case change.Kind == client.ChangePut:
			outcome = history.OK
		case change.Kind == client.ChangeDelete:
			outcome = history.NotFound
		}
		operations[index] = history.Operation{Kind: history.Change, Outcome: outcome, Version: change.Version, Position: history.Position{Sequence: change.Sequence, Index: change.Index}}
	}
	return operations, nil
}
