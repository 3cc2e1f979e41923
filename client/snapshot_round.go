package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// snapshotConcurrency is the number of multi-gets, and of pages of changes, that a snapshot has in flight.
	snapshotConcurrency = 8
	// If its first point is more than maxLogTimeLag behind the local clock, an incremental snapshot lists the keys.
	maxLogTimeLag = 5 * time.Second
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
	// answerCount counts the requests that have succeeded.
	answerCount atomic.Uint64
	retries     connpool.RetryGate
	rate        snapshotRate
}

// snapshotRound brings results to the state at point, or at least to that state (R9). A round that outlasts
// its point reads the rest in later states. Such a result still holds for the point unless its key has changed since.
type snapshotRound struct {
	*snapshotRead
	// fromSequence is the first block whose changes results may lack, or 0 if the keys are yet to be listed.
	fromSequence uint64
	// contendedKeys changed during earlier rounds, or were left unread. They are read first, without a wait for the change log.
	contendedKeys []string
	// isPinned asks the replicas to keep the point's state. That costs them memory, so the first round does without.
	isPinned bool

	point        *wire.LogPoint
	hasLostPoint atomic.Bool
}

// run returns the next round, or nil if results is the state at the point.
func (r *snapshotRound) run(ctx context.Context) (next *snapshotRound, err error) {
	start, unreadKeys, err := r.readStart(ctx)
	if err != nil {
		return nil, err
	}
	earlyResults, err := r.readKeys(ctx, unreadKeys, nil)
	if err != nil {
		return nil, err
	}
	for _, result := range earlyResults {
		if result.ChangeSequence <= r.point.Sequence || r.results[result.Key] == nil { // Otherwise the previous result may still hold for the point.
			r.results[result.Key] = result
		}
	}

	var keys []string
	var changes map[string]keyChanges
	isListComplete := true
	// An expiry enters the change log late if many fall together. Only the key itself then shows it.
	if !r.hasListedKeys && (r.fromSequence == 0 || start.GetDueTimerTimeNs() != 0) {
		if keys, err = r.listKeys(ctx, r.fromSequence != 0); err != nil {
			return nil, err
		}
		r.hasListedKeys, r.unloggedExpiryTimeNs, isListComplete = true, start.GetDueTimerTimeNs(), !r.hasLostPoint.Load()
	} else if !r.isPinned && time.Since(time.Unix(0, r.point.TimeNs)) > maxLogTimeLag {
		// Replicas refuse this list if a value has expired while log time stands (O8). No page of changes shows that.
		if _, err = r.listKeys(ctx, false); err != nil {
			return nil, err
		}
		isListComplete = !r.hasLostPoint.Load()
	}
	if r.fromSequence != 0 {
		if changes, err = r.readChanges(ctx, r.fromSequence, r.point.Sequence); err != nil {
			return nil, err
		}
	}
	if !r.isPinned { // The first round has only the ExpectedKeys, and the snapshot must omit those that are unchanged.
		isUnchanged := func(key string) bool { return changes[key].last.Sequence == 0 }
		r.contendedKeys = slices.DeleteFunc(r.contendedKeys, isUnchanged)
		maps.DeleteFunc(r.results, func(key string, _ *encryptedResult) bool { return isUnchanged(key) })
	}
	for key, summary := range changes {
		if result := r.results[key]; result == nil || result.ChangeSequence < summary.last.Sequence {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	if !isListComplete { // Another round must follow, and its pin spares a second read of the keys that change meanwhile.
		for _, key := range keys {
			delete(r.results, key) // The next round's changes would not show that it is outdated.
		}
		return r.buildNextRound(slices.Concat(r.contendedKeys, keys)), nil
	}
	results, err := r.readKeys(ctx, keys, nil)
	if err != nil {
		return nil, err
	}
	r.addResults(results)

	contended := map[string]struct{}{}
	for _, key := range slices.Concat(r.contendedKeys, keys) {
		if r.isAfterPoint(r.results[key]) {
			contended[key] = struct{}{}
		}
	}
	if isComplete, err := r.readVersionsAtPoint(ctx, slices.Sorted(maps.Keys(contended)), changes); isComplete || err != nil {
		return nil, err
	}
	for _, key := range r.contendedKeys {
		if _, isChanged := changes[key]; isChanged {
			contended[key] = struct{}{}
		}
	}
	return r.buildNextRound(slices.Collect(maps.Keys(contended))), nil
}

func (r *snapshotRound) buildNextRound(contendedKeys []string) *snapshotRound {
	slices.Sort(contendedKeys)
	return &snapshotRound{snapshotRead: r.snapshotRead, fromSequence: r.point.Sequence + 1, contendedKeys: slices.Compact(contendedKeys), isPinned: true}
}

// readStart sets the point. It reads one batch of contendedKeys in the same frame, and so usually in the same
// state, which works also if a round trip exceeds a point's lifetime. It returns the other contendedKeys.
func (r *snapshotRound) readStart(ctx context.Context) (start *wire.ChangePage, unreadKeys []string, err error) {
	batch := r.contendedKeys[:min(len(r.contendedKeys), MaxGetManyKeys)]
	queries := []*wire.Query{buildStartQuery(r.prefix, r.isPinned)}
	if len(batch) > 0 {
		queries = append(queries, buildMultiGetQuery(batch, nil, nil))
	}
	var answers []connpool.ReadResult
	if err := r.sendRequest(ctx, func(ctx context.Context) error {
		if r.rate.getRecentRefusal() != nil { // The first query could spend the rate before each retry of the second.
			batch, queries = nil, queries[:1]
		}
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
	r.point = convertStartPoint(start, r.isPinned)
	// readKeys splits a batch that is too large, and reports any other refusal.
	if len(batch) == 0 || answers[1].Result.Code != wire.Code_CODE_OK || answers[1].LastChange > r.point.Sequence {
		return start, r.contendedKeys, nil
	}
	r.rate.recordBatch(len(batch), nil)
	results, err := convertEncryptedValues(batch, answers[1])
	if err != nil {
		return nil, nil, err
	}
	r.addResults(results)
	return start, r.contendedKeys[len(batch):], checkResults(results)
}

// buildStartQuery asks for a point that follows all writes saved before the query (R9).
func buildStartQuery(prefix string, isPinned bool) *wire.Query {
	return &wire.Query{Kind: &wire.Query_Changes{Changes: &wire.ChangesQuery{KeyOrPrefix: prefix, IsStart: true, PinsStart: isPinned}}}
}

// convertStartPoint takes the answer to buildStartQuery.
func convertStartPoint(start *wire.ChangePage, isPinned bool) *wire.LogPoint {
	return &wire.LogPoint{Sequence: start.GetNext().GetSequence() - 1, TimeNs: start.GetStartTimeNs(), IsPinned: isPinned}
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

// readKeys reads the versions that versions has, and otherwise the current ones. Each result's Err is nil or ErrNotFound.
func (r *snapshotRound) readKeys(ctx context.Context, keys []string, versions map[string]uint64) ([]*encryptedResult, error) {
	batches := slices.Collect(slices.Chunk(keys, MaxGetManyKeys))
	batchResults := make([][]*encryptedResult, len(batches))
	readers, readContext := errgroup.WithContext(ctx)
	readers.SetLimit(snapshotConcurrency)
	for index, batch := range batches {
		readers.Go(func() (err error) {
			batchResults[index], err = r.readBatch(readContext, batch, versions)
			return cmp.Or(err, checkResults(batchResults[index]))
		})
	}
	err := readers.Wait()
	return slices.Concat(batchResults...), err
}

func checkResults(results []*encryptedResult) error {
	for _, result := range results {
		if result.Err != nil && !errors.Is(result.Err, ErrNotFound) {
			return result.Err
		}
	}
	return nil
}

func (r *snapshotRound) addResults(results []*encryptedResult) {
	for _, result := range results {
		r.results[result.Key] = result
	}
}

// readBatch reads fewer keys at a time while their values exceed the size of one result, or their number the company's rate.
func (r *snapshotRound) readBatch(ctx context.Context, keys []string, versions map[string]uint64) (results []*encryptedResult, err error) {
	for keyCount := len(keys); len(keys) > 0; {
		var part []*encryptedResult
		err := r.sendPointRequest(ctx, func(ctx context.Context, point *wire.LogPoint) (err error) {
			batch := keys[:min(keyCount, len(keys), r.rate.getBatchSize())]
			part, err = r.session.readEncryptedValues(ctx, point, batch, versions)
			r.rate.recordBatch(len(batch), err)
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
