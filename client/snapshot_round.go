package client

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/connpool"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// snapshotConcurrency is the number of multi-gets, and of pages of changes, that a snapshot has in flight.
	snapshotConcurrency = 8
	// snapshotRetryDelay is the wait before a request that exceeded the company's rate is repeated.
	snapshotRetryDelay = 100 * time.Millisecond
)

// snapshotRead is what the rounds of one ReadSnapshot share.
type snapshotRead struct {
	session *Session
	prefix  string
	options SnapshotOptions
	results map[string]*encryptedResult
	// hasListedKeys reports that results has every key under the prefix, apart from later changes.
	hasListedKeys bool
	// unloggedExpiryTimeNs, as of that list, is the time from which expiries were missing from the change log.
	unloggedExpiryTimeNs int64
	// laterDeletions holds, by key, the deletion times that have followed a round's point.
	laterDeletions map[string]time.Time
}

// snapshotRound brings results to the state at point, or at least to that state (R9). Replicas keep a point
// only briefly, so a round that outlasts it reads the rest in later states. Such a result still holds for
// the point unless its key has changed since.
type snapshotRound struct {
	*snapshotRead
	// fromSequence is the first block whose changes results may lack, or 0 if the keys are yet to be listed.
	fromSequence uint64
	// contendedKeys changed during earlier rounds. They are read first, without a wait for the change log.
	contendedKeys []string

	point        *wire.LogPoint
	hasLostPoint atomic.Bool
}

// run returns the next round, or nil if results is the state at the point.
func (r *snapshotRound) run(ctx context.Context) (next *snapshotRound, err error) {
	start, unreadKeys, err := r.readStart(ctx)
	if err != nil {
		return nil, err
	}
	if err := r.readKeys(ctx, unreadKeys); err != nil {
		return nil, err
	}

	var keys []string
	var lastChanges map[string]uint64
	isListComplete := true
	// An expiry enters the change log late if many fall together. Only the key itself then shows it.
	if !r.hasListedKeys && (r.fromSequence == 0 || start.GetDueTimerTimeNs() != 0) {
		if keys, err = r.listKeys(ctx, r.fromSequence != 0); err != nil {
			return nil, err
		}
		r.hasListedKeys, r.unloggedExpiryTimeNs, isListComplete = true, start.GetDueTimerTimeNs(), !r.hasLostPoint.Load()
	}
	if r.fromSequence != 0 {
		if lastChanges, err = r.readLastChanges(ctx); err != nil {
			return nil, err
		}
	}
	for key, sequence := range lastChanges {
		if result := r.results[key]; result == nil || result.ChangeSequence < sequence {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	if err := r.readKeys(ctx, keys); err != nil {
		return nil, err
	}

	contended := map[string]struct{}{}
	for _, key := range slices.Concat(r.contendedKeys, keys) {
		if r.isAfterPoint(r.results[key]) {
			contended[key] = struct{}{}
		}
	}
	if isListComplete && len(contended) == 0 {
		return nil, nil
	}
	for _, key := range r.contendedKeys {
		if lastChanges[key] != 0 {
			contended[key] = struct{}{}
		}
	}
	return &snapshotRound{snapshotRead: r.snapshotRead, fromSequence: r.point.Sequence + 1, contendedKeys: slices.Sorted(maps.Keys(contended))}, nil
}

// readStart sets the point. It reads one batch of contendedKeys in the same frame, and so usually in the same
// state, which works also if a round trip exceeds a point's lifetime. It returns the other contendedKeys.
func (r *snapshotRound) readStart(ctx context.Context) (start *wire.ChangePage, unreadKeys []string, err error) {
	batch := r.contendedKeys[:min(len(r.contendedKeys), MaxGetManyKeys)]
	queries := []*wire.Query{{Kind: &wire.Query_Changes{Changes: &wire.ChangesQuery{KeyOrPrefix: r.prefix, IsStart: true}}}}
	if len(batch) > 0 {
		queries = append(queries, buildMultiGetQuery(batch, nil))
	}
	var answers []connpool.ReadResult
	if err := r.sendRequest(ctx, func(ctx context.Context) error {
		return r.session.renewer.runAdmitted(ctx, func() (err error) {
			if answers, err = r.session.replicas.ReadAll(ctx, queries); err != nil {
				return convertReadError(err, r.prefix)
			}
			return convertCode(answers[0].Result.Code, r.prefix)
		})
	}); err != nil {
		return nil, nil, err
	}
	start = answers[0].Result.GetChanges()
	r.point = &wire.LogPoint{Sequence: start.GetNext().GetSequence() - 1, TimeNs: start.GetStartTimeNs()}
	// readKeys splits a batch that is too large, and reports any other refusal.
	if len(batch) == 0 || answers[1].Result.Code != wire.Code_CODE_OK || answers[1].LastChange > r.point.Sequence {
		return start, r.contendedKeys, nil
	}
	results, err := convertEncryptedValues(batch, answers[1])
	if err != nil {
		return nil, nil, err
	}
	return start, r.contendedKeys[len(batch):], r.addResults(results)
}

// isAfterPoint reports a result that shows a change or an expiry that follows the point. A deletion's time can
// also lie ahead after a correction of the clocks, so it counts only once.
func (r *snapshotRound) isAfterPoint(result *encryptedResult) bool {
	if result.IsDeleted && result.DeletionTime.UnixNano() > r.point.TimeNs && !r.laterDeletions[result.Key].Equal(result.DeletionTime) {
		r.laterDeletions[result.Key] = result.DeletionTime
		return true
	}
	return result.ChangeSequence > r.point.Sequence
}

// sendRequest repeats request while it exceeds the company's rate, for up to the timeout if there is one.
func (r *snapshotRound) sendRequest(ctx context.Context, request func(ctx context.Context) error) error {
	ctx, cancel := applyOptionalTimeout(ctx, r.options.RequestTimeout)
	defer cancel()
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
	if !r.hasLostPoint.Load() {
		if err := r.sendRequest(ctx, func(ctx context.Context) error { return request(ctx, r.point) }); !errors.Is(err, ErrCursorTooOld) {
			return err
		}
		r.hasLostPoint.Store(true)
	}
	return r.sendRequest(ctx, func(ctx context.Context) error { return request(ctx, nil) })
}

// readKeys adds the keys to results.
func (r *snapshotRound) readKeys(ctx context.Context, keys []string) error {
	batches := slices.Collect(slices.Chunk(keys, MaxGetManyKeys))
	batchResults := make([][]*encryptedResult, len(batches))
	readers, readContext := errgroup.WithContext(ctx)
	readers.SetLimit(snapshotConcurrency)
	for index, batch := range batches {
		readers.Go(func() (err error) {
			batchResults[index], err = r.readBatch(readContext, batch)
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	return r.addResults(slices.Concat(batchResults...))
}

func (r *snapshotRound) addResults(results []*encryptedResult) error {
	for _, result := range results {
		if result.Err != nil && !errors.Is(result.Err, ErrNotFound) {
			return result.Err
		}
		r.results[result.Key] = result
	}
	return nil
}

// readBatch reads fewer keys at a time while their values exceed the size of one result.
func (r *snapshotRound) readBatch(ctx context.Context, keys []string) (results []*encryptedResult, err error) {
	for keyCount := len(keys); len(keys) > 0; {
		var part []*encryptedResult
		err := r.sendPointRequest(ctx, func(ctx context.Context, point *wire.LogPoint) (err error) {
			part, err = r.session.readEncryptedValues(ctx, point, keys[:min(keyCount, len(keys))])
			return err
		})
		if errors.Is(err, ErrResultTooLarge) && keyCount > 1 {
			keyCount = (keyCount + 3) / 4
		} else if err != nil {
			return nil, err
		}
		results, keys = append(results, part...), keys[len(part):]
	}
	return results, nil
}
