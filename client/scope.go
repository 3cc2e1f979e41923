package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxConcurrentScopeCount bounds the scopes on which one call works at a time.
	maxConcurrentScopeCount = 64
	// A transaction that encrypts values again holds up to reencryptionBatchSize of them, and up to
	// reencryptionBatchBytes unless it has only one.
	reencryptionBatchSize  = 128
	reencryptionBatchBytes = 256 << 10
	// copyRequestCount is the most that one value costs: its get, its key check, and its metadata near the version limit.
	copyRequestCount = 3
	// minRequestsPerSecond is the lowest quota.
	minRequestsPerSecond = 10
	// maxRateWait bounds the retries of one batch while the call's other batches are held. At minRequestsPerSecond, one
	// list page exhausts the rate for 6.4 s, and the replicas' token buckets can refill at different times.
	maxRateWait = time.Minute
)

var errValuePredatesGrant = fmt.Errorf("%w: the value predates the grant; its owner must repeat the undelete",
	ErrDataKey)

// ListScopes iterates over a scope and those inside it that have their own data keys and that the session may use. For a
// company, these are its namespaces, and the prefixes and keys that have had a grant.
func (s *Session) ListScopes(ctx context.Context, scope string) iter.Seq2[string, error] {
	return iteratePages("", func(after string) (Page, error) {
		return retryLaterPage(ctx, after, 0, func() (Page, error) { return s.readScopePage(ctx, scope, after) })
	})
}

func (s *Session) readScopePage(ctx context.Context, scope, after string) (Page, error) {
	prefix, err := NormalizeScope(scope)
	if err != nil {
		return Page{}, err
	}
	company, _, _ := strings.Cut(prefix, "/")
	query := &wire.NamespaceListQuery{Company: company, After: after, IncludesScopes: true, Prefix: prefix}
	return s.readPage(ctx, scope, &wire.Query{Kind: &wire.Query_NamespaceList{NamespaceList: query}})
}

func buildScopeCreation(scope string) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_CreateScope{CreateScope: &wire.CreateScope{Scope: scope}}}
}

// prepareScopes precedes the grants on prefixes and keys. Once a scope exists, every put there is under its own data key,
// so one pass over its values suffices (S6).
func (s *Session) prepareScopes(
	ctx context.Context, scopes []string, batchTimeout time.Duration, addSteps func(stepCount int),
) error {
	operations := make([]*wire.Operation, len(scopes))
	for index, scope := range scopes {
		operations[index] = buildScopeCreation(scope)
	}
	if _, err := s.writeAccessBatches(ctx, operations, batchTimeout, ignoreSteps); err != nil {
		return err
	}
	finder := s.newGapFinder(batchTimeout)
	return runForScopes(ctx, scopes, func(ctx context.Context, scope string) error {
		pending := &reencryption{session: s, scope: scope, batchTimeout: batchTimeout, retries: finder.retries}
		err := pending.saveValues(ctx)
		if err == nil {
			addSteps(1)
		}
		return err
	})
}

// reencryptUndeleted follows a saved transaction. A value that was deleted when its scope was created is still under an
// outer data key. A failure leaves it so until the undelete is repeated, and FindIncompleteGrants reports it. An
// undelete of other versions copies nothing, because the current one may be withheld.
func (s *Session) reencryptUndeleted(ctx context.Context, steps []*wire.Operation, results []*wire.OperationResult) {
	keysByScope := map[string][]string{}
	addKey := func(key string, scopeLength uint32) {
		if scopeLength != 0 {
			scope := operation.GetDataKeyScope(key, "", scopeLength)
			keysByScope[scope] = append(keysByScope[scope], key)
		}
	}
	var unchangedKeys []string
	for index, result := range results[:min(len(results), len(steps))] {
		switch undelete := steps[index].GetUndelete(); {
		case undelete == nil, len(undelete.Versions) > 0 && !slices.Contains(undelete.Versions, result.Version):
		case result.IsUnchanged:
			unchangedKeys = append(unchangedKeys, undelete.Key) // Its result names no scope.
		default:
			addKey(undelete.Key, result.PendingScopeLength)
		}
	}
	scopeLengths, err := s.readScopeLengths(ctx, unchangedKeys)
	if err != nil {
		s.client.logger.Warn("cannot check whether the grantees of its scope can read an undeleted value", "error", err)
	}
	for index, scopeLength := range scopeLengths {
		addKey(unchangedKeys[index], scopeLength)
	}
	for scope, keys := range keysByScope {
		slices.Sort(keys)
		pending := &reencryption{session: s, scope: scope, retries: connpool.NewRetryGate(), followsUndelete: true}
		if err := pending.saveKeys(ctx, slices.Compact(keys)); err != nil {
			s.client.logger.Warn("the grantees of the scope cannot read an undeleted value until the owner repeats the undelete",
				"scope", scope, "error", err)
		}
	}
}

// readScopeLengths returns wire.VersionMetadata.ScopeLength for the innermost scope of each of keys.
func (s *Session) readScopeLengths(ctx context.Context, keys []string) ([]uint32, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	queries := make([]*wire.Query, len(keys))
	for index, key := range keys {
		queries[index] = buildDataKeyStatusQuery("")
		queries[index].GetDataKeyStatus().Key = key
	}
	answers, err := s.replicas.ReadAll(ctx, queries)
	if err != nil {
		return nil, convertReadError(err, keys[0])
	}
	scopeLengths := make([]uint32, len(answers))
	for index, answer := range answers {
		scopeLengths[index] = answer.Result.GetScopeLength()
	}
	return scopeLengths, nil
}

// runForScopes calls run concurrently, and returns the first error.
func runForScopes(ctx context.Context, scopes []string, run func(ctx context.Context, scope string) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentScopeCount)
	for _, scope := range scopes {
		group.Go(func() error { return run(ctx, scope) })
	}
	return group.Wait()
}

// reencryption saves each current value of a scope that is under an outer scope's data key as a new version.
type reencryption struct {
	session      *Session
	scope        string
	batchTimeout time.Duration
	retries      connpool.RetryGate
	// isDryRun only checks that each of those keys has room for another version.
	isDryRun bool
	// failsAtFirstCopy saves nothing, and returns errValuePredatesGrant if there is a value to save.
	failsAtFirstCopy bool
	// followsUndelete reports that the session has undeleted the values, so none is withheld.
	followsUndelete bool
	// maxBatchSize is 0 until the quota is read.
	maxBatchSize int
	// scopes is nil until listScopes has run. histories caches the results of readScopeHistory.
	scopes    map[string]bool
	histories map[string]scopeHistory
	// importedKeys collects the keys that saveBatch leaves to rewriteHistories. It is nil while they get copies.
	importedKeys map[string]bool
}

func (r *reencryption) saveValues(ctx context.Context) error {
	if !strings.HasSuffix(r.scope, "/") {
		return r.saveKeys(ctx, []string{r.scope})
	}
	var limitErr error
	// An imported key without a current value can have earlier ones.
	for options := (ListOptions{IsRecursive: true, IncludesDeleted: !r.isDryRun && !r.failsAtFirstCopy}); ; {
		var page Page
		if err := r.runBatch(ctx, func(ctx context.Context) (err error) {
			page, err = r.session.ListPage(ctx, r.scope, options)
			return err
		}); err != nil {
			return err
		}
		err := r.saveKeys(ctx, page.Names)
		if err != nil && !errors.Is(err, errTooManyVersions) {
			return err
		}
		if limitErr = cmp.Or(limitErr, err); page.NextAfter == "" {
			return limitErr
		}
		options.After = page.NextAfter
	}
}

func (r *reencryption) runBatch(ctx context.Context, run func(ctx context.Context) error) error {
	return runBatchWithinRate(ctx, r.retries, r.batchTimeout, run)
}

func (r *reencryption) runBatchUntilNoConflict(ctx context.Context, run func(ctx context.Context) error) error {
	return r.runBatch(ctx, func(ctx context.Context) error {
		for {
			if err := run(ctx); !errors.Is(err, ErrConflict) {
				return err
			}
		}
	})
}

// runBatchWithinRate repeats run while it exceeds the company's request rate. batchTimeout, if not 0, bounds each
// attempt. It excludes the wait for retries, whose duration depends on the quota and on the other scopes' batches.
func runBatchWithinRate(
	ctx context.Context, retries connpool.RetryGate, batchTimeout time.Duration, run func(ctx context.Context) error,
) error {
	var retryTimeout time.Duration
	if batchTimeout != 0 {
		retryTimeout = max(batchTimeout, maxRateWait)
	}
	return retries.RunRequest(ctx, retryTimeout, ErrRateLimited, func() error {
		ctx, cancel := applyOptionalTimeout(ctx, batchTimeout)
		defer cancel()
		return run(ctx)
	})
}

// computeBatchSize fits a batch's reads into one second of the company's request rate. A larger batch could exceed the
// rate at each attempt.
func (r *reencryption) computeBatchSize(ctx context.Context, keyCount int) (batchSize int, err error) {
	if keyCount*copyRequestCount <= minRequestsPerSecond {
		return keyCount, nil
	}
	if r.maxBatchSize == 0 {
		err = r.runBatch(ctx, func(ctx context.Context) error {
			quota, err := r.session.GetQuota(ctx)
			r.maxBatchSize = int(min(max(quota.MaxRequestsPerSecond/copyRequestCount, 1), reencryptionBatchSize))
			return err
		})
	}
	return r.maxBatchSize, err
}

// saveKeys rewrites the imported ones of keys, and copies the current values of the others. It saves all other keys
// before it returns errTooManyVersions for the first key at that limit.
func (r *reencryption) saveKeys(ctx context.Context, keys []string) error {
	r.importedKeys = map[string]bool{}
	limitErr := r.saveCopies(ctx, keys)
	if limitErr != nil && !errors.Is(limitErr, errTooManyVersions) {
		return limitErr
	}
	remaining, err := r.rewriteHistories(ctx, slices.Sorted(maps.Keys(r.importedKeys)))
	if r.importedKeys = nil; err == nil {
		err = r.saveCopies(ctx, remaining)
	}
	return cmp.Or(err, limitErr)
}

// saveCopies halves a batch that is too large, or has a key at the limit of versions.
func (r *reencryption) saveCopies(ctx context.Context, keys []string) error {
	maxBatchSize, err := r.computeBatchSize(ctx, len(keys))
	if err != nil {
		return err
	}
	var limitErr error
	for batchSize := maxBatchSize; len(keys) > 0; {
		batch := keys[:min(len(keys), batchSize)]
		err := r.runBatchUntilNoConflict(ctx, func(ctx context.Context) error { return r.saveBatch(ctx, batch) })
		if err == nil {
			keys = keys[len(batch):]
			continue
		}
		err = fmt.Errorf("encrypt the values of %s under its own data key: %w", r.scope, err)
		isTooLarge := errors.Is(err, ErrResultTooLarge) || errors.Is(err, ErrTooMuchWork)
		switch isAtLimit := errors.Is(err, errTooManyVersions); {
		case (isTooLarge || isAtLimit) && len(batch) > 1:
			batchSize = len(batch) / 2
		case isAtLimit:
			keys, batchSize, limitErr = keys[1:], maxBatchSize, cmp.Or(limitErr, err)
		default:
			return err
		}
	}
	return limitErr
}

// saveBatch returns ErrConflict if one of keys changes meanwhile. It skips a value that cannot be decrypted, because any
// writer can store one.
func (r *reencryption) saveBatch(ctx context.Context, keys []string) error {
	results, err := r.readValuesToCopy(ctx, keys)
	if err != nil {
		return err
	}
	if r.isDryRun {
		return r.session.checkRoomForCopies(ctx, results)
	}
	byteCount := 0
	for _, result := range results {
		byteCount += len(result.value.Ciphertext)
	}
	if len(results) > 1 && byteCount > reencryptionBatchBytes {
		return ErrResultTooLarge
	}
	r.session.decryptResults(ctx, results, issuerapi.MaxBatchSize, 0)
	var operations []Operation
	for _, result := range results {
		switch {
		case result.Err == nil && r.failsAtFirstCopy:
			return errValuePredatesGrant
		case result.Err == nil:
			operations = append(operations,
				NewChangeCondition(result.Key, result.ChangeSequence, result.ChangeIndex), buildEqualPut(result.GetResult))
		case IsUndecryptable(result.Err) && !errors.Is(result.Err, ErrDenied):
			r.session.client.logger.Warn("the grant omits a value that cannot be decrypted", "error", result.Err)
		default:
			return result.Err
		}
	}
	if len(operations) > 0 {
		_, err = r.session.Commit(ctx, operations...)
	}
	return err
}

// readValuesToCopy returns the current values of keys that are under an outer scope's data key, except those that are
// withheld or that it adds to r.importedKeys.
func (r *reencryption) readValuesToCopy(ctx context.Context, keys []string) ([]*encryptedResult, error) {
	results, err := r.session.readEncryptedValues(ctx, nil, keys, nil)
	if err != nil {
		return nil, err
	}
	var outerValues []*encryptedResult
	for _, result := range results {
		if int(result.ScopeLength) >= len(r.scope) {
			continue
		}
		switch isImported, err := r.isRewriteCandidate(ctx, result); {
		case err != nil:
			return nil, err
		case isImported:
			r.importedKeys[result.Key] = true
		case !errors.Is(result.Err, ErrNotFound):
			outerValues = append(outerValues, result)
		}
	}
	return r.removeWithheldValues(ctx, outerValues)
}

// buildEqualPut returns a copy of the current value. It keeps the import ID, so a later import continues the key.
func buildEqualPut(current GetResult) Operation {
	put := NewCopy(current.Key, current.Secret).WithExpectedVersion(current.CurrentVersion).WithImportID(current.ImportID)
	put.repeatsValue = true
	return put
}
