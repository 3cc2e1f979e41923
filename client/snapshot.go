package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// snapshotConcurrency is the number of multi-gets that a snapshot has in flight.
	snapshotConcurrency = 8
	// maxSnapshotRoundCount ends a snapshot whose rounds do not get shorter.
	maxSnapshotRoundCount = 32
	// snapshotRetryDelay is the wait before a request that exceeded the company's rate is repeated.
	snapshotRetryDelay = 100 * time.Millisecond
)

// SnapshotOptions are the optional settings of ReadSnapshot.
type SnapshotOptions struct {
	// FromSequence, if not 0, selects only the keys that this block or a later one changed. Pass an
	// earlier snapshot's Sequence plus 1, within 10 minutes, to bring that snapshot up to date.
	FromSequence uint64
	// RequestTimeout, if not 0, bounds each request, for a prefix whose total time is unknown.
	RequestTimeout time.Duration
}

// Snapshot is the keys under a prefix at one point of the log.
type Snapshot struct {
	// Sequence is the last block that the snapshot reflects.
	Sequence uint64
	// Secrets holds the current version of each key that has a value, by full name.
	Secrets map[string]Secret
	// RemovedKeys, with FromSequence, lists the changed keys that have no value, in byte order.
	RemovedKeys []string
}

// ReadSnapshot reads every key under prefix as of one block that follows all writes saved before the call,
// so it sees all of a transaction or none, whatever the number and size of the keys.
func (s *Session) ReadSnapshot(ctx context.Context, prefix string, options SnapshotOptions) (Snapshot, error) {
	prefix, err := operation.NormalizePrefix(prefix)
	if err != nil {
		return Snapshot{}, newInvalidError(err)
	}
	// Replicas keep a point only briefly. A round that outlasts it reads the rest in later states, and the
	// next round reads again what the change log shows to have changed since that point.
	results := map[string]GetResult{}
	for fromSequence, roundCount := options.FromSequence, 0; roundCount < maxSnapshotRoundCount; roundCount++ {
		round := &snapshotRound{session: s, prefix: prefix, timeout: options.RequestTimeout, results: results}
		if err := round.run(ctx, fromSequence); err != nil {
			return Snapshot{}, err
		}
		if !round.hasLostPoint.Load() {
			return round.buildSnapshot(options.FromSequence != 0), nil
		}
		fromSequence = round.point.Sequence + 1
	}
	return Snapshot{}, fmt.Errorf("%s: its keys change faster than they can be read, after %d rounds; read a narrower prefix", prefix, maxSnapshotRoundCount)
}

// snapshotRound brings results to the state at point, or at least to that state if it loses the point.
type snapshotRound struct {
	session      *Session
	prefix       string
	timeout      time.Duration
	point        *wire.LogPoint
	hasLostPoint atomic.Bool

	mutex   sync.Mutex
	results map[string]GetResult
}

func (r *snapshotRound) run(ctx context.Context, fromSequence uint64) error {
	start, err := r.readChangePage(ctx, &wire.ChangesQuery{IsStart: true})
	if err != nil {
		return err
	}
	r.point = &wire.LogPoint{Sequence: start.GetNext().GetSequence() - 1, TimeNs: start.GetStartTimeNs()}
	var keys []string
	if fromSequence == 0 {
		keys, err = r.listKeys(ctx)
	} else {
		keys, err = r.listOutdatedKeys(ctx, fromSequence)
	}
	if err != nil {
		return err
	}
	readers, readContext := errgroup.WithContext(ctx)
	readers.SetLimit(snapshotConcurrency)
	for batch := range slices.Chunk(keys, MaxGetManyKeys) {
		readers.Go(func() error { return r.readKeys(readContext, batch) })
	}
	return readers.Wait()
}

// sendRequest repeats request while it exceeds the company's rate, for up to the timeout if there is one.
func (r *snapshotRound) sendRequest(ctx context.Context, request func(ctx context.Context) error) error {
	if r.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, r.timeout)
		defer cancel()
	}
	for {
		err := request(ctx)
		if !errors.Is(err, ErrRateLimited) {
			return err
		}
		select {
		case <-time.After(snapshotRetryDelay):
		case <-ctx.Done():
			return err
		}
	}
}

// sendPointRequest passes a nil point, which selects the latest state, once the replicas refuse the round's.
func (r *snapshotRound) sendPointRequest(ctx context.Context, request func(ctx context.Context, point *wire.LogPoint) error) error {
	return r.sendRequest(ctx, func(ctx context.Context) error {
		if !r.hasLostPoint.Load() {
			if err := request(ctx, r.point); !errors.Is(err, ErrCursorTooOld) {
				return err
			}
			r.hasLostPoint.Store(true)
		}
		return request(ctx, nil)
	})
}

func (r *snapshotRound) readChangePage(ctx context.Context, query *wire.ChangesQuery) (page *wire.ChangePage, err error) {
	query.KeyOrPrefix = r.prefix
	err = r.sendRequest(ctx, func(ctx context.Context) error {
		answer, err := r.session.read(ctx, r.prefix, &wire.Query{Kind: &wire.Query_Changes{Changes: query}})
		page = answer.Result.GetChanges()
		return err
	})
	return page, err
}

func (r *snapshotRound) listKeys(ctx context.Context) (keys []string, err error) {
	for key, err := range iteratePages("", func(after string) (page Page, err error) {
		err = r.sendPointRequest(ctx, func(ctx context.Context, point *wire.LogPoint) (err error) {
			page, err = r.session.listPageAt(ctx, point, r.prefix, ListOptions{IsRecursive: true, After: after})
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

// listOutdatedKeys returns the keys with a change from fromSequence through the point that results lacks.
func (r *snapshotRound) listOutdatedKeys(ctx context.Context, fromSequence uint64) ([]string, error) {
	keys := map[string]struct{}{}
	for cursor := (&wire.ChangeCursor{Sequence: fromSequence}); cursor != nil; {
		page, err := r.readChangePage(ctx, &wire.ChangesQuery{From: cursor, ThroughSequence: &r.point.Sequence})
		if err != nil {
			return nil, err
		}
		for change := range page.IterateChanges() {
			if key := r.prefix + change.Suffix; r.results[key].ChangeSequence < change.Sequence {
				keys[key] = struct{}{}
			}
		}
		cursor = page.GetNext()
	}
	return slices.Sorted(maps.Keys(keys)), nil
}

// readKeys reads fewer keys at a time while their values exceed the size of one result.
func (r *snapshotRound) readKeys(ctx context.Context, keys []string) error {
	for keyCount := len(keys); len(keys) > 0; {
		var results []GetResult
		err := r.sendPointRequest(ctx, func(ctx context.Context, point *wire.LogPoint) (err error) {
			results, err = r.session.getManyAt(ctx, point, keys[:min(keyCount, len(keys))])
			return err
		})
		if errors.Is(err, ErrResultTooLarge) && keyCount > 1 {
			keyCount = (keyCount + 3) / 4
		} else if err := cmp.Or(err, r.addResults(results)); err != nil {
			return err
		}
		keys = keys[len(results):]
	}
	return nil
}

func (r *snapshotRound) addResults(results []GetResult) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, result := range results {
		if result.Err != nil && !errors.Is(result.Err, ErrNotFound) {
			return result.Err
		}
		r.results[result.Key] = result
	}
	return nil
}

func (r *snapshotRound) buildSnapshot(listsRemovedKeys bool) Snapshot {
	snapshot := Snapshot{Sequence: r.point.Sequence, Secrets: make(map[string]Secret, len(r.results))}
	for key, result := range r.results {
		// An expiry takes effect on time, and enters the change log later if many fall together.
		isExpired := !result.DeletionTime.IsZero() && result.DeletionTime.UnixNano() <= r.point.TimeNs
		if result.Err == nil && !isExpired {
			snapshot.Secrets[key] = result.Secret
		} else if listsRemovedKeys {
			snapshot.RemovedKeys = append(snapshot.RemovedKeys, key)
		}
	}
	slices.Sort(snapshot.RemovedKeys)
	return snapshot
}
