package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

// maxSnapshotRoundCount ends a snapshot whose rounds do not get shorter.
const maxSnapshotRoundCount = 32

// SnapshotOptions are the optional settings of ReadSnapshot.
type SnapshotOptions struct {
	// FromSequence, if not 0, selects only the keys that this block or a later one changed. Pass an
	// earlier snapshot's Sequence plus 1, within 10 minutes, to bring that snapshot up to date.
	FromSequence uint64
	// ExpectedKeys, with FromSequence, are keys that have probably changed, as a Watcher reports them. They are read in
	// the first request, which saves a round trip. They do not affect the result.
	ExpectedKeys []string
	// RequestTimeout, if not 0, bounds each wait in which no answer arrives, for a prefix whose total time is unknown.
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
	// UnreadableKeys, with ErrDataKey, lists the keys whose values could not be decrypted, in byte order.
	UnreadableKeys []string
}

// ReadSnapshot reads every key under prefix as of one block that follows all writes saved before the call,
// so it sees all of a transaction or none, whatever the number and size of the keys. With ErrDataKey it
// still returns the snapshot, without the values of its UnreadableKeys.
func (s *Session) ReadSnapshot(ctx context.Context, prefix string, options SnapshotOptions) (Snapshot, error) {
	prefix, err := operation.NormalizePrefix(prefix)
	if err != nil {
		return Snapshot{}, newInvalidError(err)
	}
	read := &snapshotRead{
		session: s, prefix: prefix, options: options, results: map[string]*encryptedResult{}, laterDeletions: map[string]time.Time{}, retries: connpool.NewRetryGate(),
		rate: snapshotRate{batchSize: MaxGetManyKeys},
	}
	round := &snapshotRound{snapshotRead: read, fromSequence: options.FromSequence}
	round.contendedKeys = read.selectExpectedKeys()
	for range maxSnapshotRoundCount {
		next, err := round.run(ctx)
		if err != nil {
			return Snapshot{}, err
		}
		if next == nil {
			return round.buildSnapshot(ctx)
		}
		round = next
	}
	return Snapshot{}, fmt.Errorf("%s: its keys change faster than they can be read, after %d rounds; read a narrower prefix", prefix, maxSnapshotRoundCount)
}

// selectExpectedKeys returns as many of the valid ExpectedKeys under the prefix as one request holds.
func (r *snapshotRead) selectExpectedKeys() (keys []string) {
	for _, key := range r.options.ExpectedKeys {
		if _, err := operation.ParseKey(key); err == nil && r.options.FromSequence != 0 && strings.HasPrefix(key, r.prefix) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	return keys[:min(len(keys), MaxGetManyKeys)]
}

// buildSnapshot follows the last round, so the issuer's time does not count against a point's lifetime.
func (r *snapshotRound) buildSnapshot(ctx context.Context) (Snapshot, error) {
	snapshot := Snapshot{Sequence: r.point.Sequence, Secrets: make(map[string]Secret, len(r.results))}
	var results []*encryptedResult
	for _, key := range slices.Sorted(maps.Keys(r.results)) {
		result := r.results[key]
		isExpired := !result.DeletionTime.IsZero() && result.DeletionTime.UnixNano() <= r.point.TimeNs
		isUnlogged := isExpired && result.DeletionTime.UnixNano() >= r.unloggedExpiryTimeNs
		if result.ChangeSequence != 0 && result.ChangeSequence < r.options.FromSequence && !isUnlogged {
			continue // It was read only for its expiry time.
		}
		if result.Err == nil && !isExpired {
			results = append(results, result)
		} else if r.options.FromSequence != 0 {
			snapshot.RemovedKeys = append(snapshot.RemovedKeys, key)
		}
	}
	r.decryptResults(ctx, results)
	r.convertOuterDenials(ctx, results)
	var firstErr error
	for _, result := range results {
		switch {
		case result.Err == nil:
			snapshot.Secrets[result.Key] = result.Secret
		case errors.Is(result.Err, ErrDataKey):
			snapshot.UnreadableKeys, firstErr = append(snapshot.UnreadableKeys, result.Key), cmp.Or(firstErr, result.Err)
		default:
			return Snapshot{}, result.Err
		}
	}
	return snapshot, firstErr
}

// convertOuterDenials makes ErrDataKey of the issuer's denials if the session can still read the prefix. They then concern
// only values under the data key of a scope outside its grant (S6).
func (r *snapshotRead) convertOuterDenials(ctx context.Context, results []*encryptedResult) {
	canReadPrefix := sync.OnceValue(func() bool {
		ctx, cancel := applyOptionalTimeout(ctx, r.options.RequestTimeout)
		defer cancel()
		permissions, _ := r.session.GetPermissions(ctx, r.prefix) // After an error, the denial stands.
		return permissions&PermissionRead != 0
	})
	for _, result := range results {
		isOuter := len(result.getDataKeyName().Namespace)+1 < len(r.prefix)
		if isOuter && errors.Is(result.Err, ErrDenied) && canReadPrefix() {
			result.Err = fmt.Errorf("%s: %w", result.Key, errValuePredatesGrant)
		}
	}
}

// decryptResults outlasts the debt of the snapshot's multi-gets, because the data keys' commitments need the rate too.
// So do the issuer's reads, and a timeout in which data keys have arrived is therefore repeated.
func (r *snapshotRead) decryptResults(ctx context.Context, results []*encryptedResult) {
	for batchSize := issuerapi.MaxBatchSize; len(results) > 0; batchSize = repeatedUnwrapBatchSize {
		mayBeInDebt, missingCount := r.rate.mayBeInDebt(), r.session.countMissingDataKeys(results)
		if r.session.decryptResults(ctx, results, batchSize, r.options.RequestTimeout); ctx.Err() != nil {
			return
		}
		hasProgressed := r.session.countMissingDataKeys(results) < missingCount
		var refused []*encryptedResult
		for _, result := range results {
			isRefused := errors.Is(result.Err, hostapi.ErrRateLimited)
			if isRefused && mayBeInDebt || hasProgressed && (isRefused || errors.Is(result.Err, context.DeadlineExceeded)) {
				result.Err, refused = nil, append(refused, result)
			}
		}
		results = refused
	}
}
