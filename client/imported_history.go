package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/network/connpool"
)

// A copy of the current value would shift the version numbers of an imported key, which its consumers know from the
// source. So the first grant purges such a key and saves its whole history again, in one transaction. Numbers without
// the base version restart at 1 after a purge, so each version keeps its own.

const (
	// maxConcurrentHistoryCount bounds the keys of one scope whose histories are being read.
	maxConcurrentHistoryCount = 16
	// maxSharedHistoryBytes bounds the values of a key that shares a transaction, so that one holds a batch of keys.
	maxSharedHistoryBytes = 8 << 10
)

// errHistoryNotRewritable reports a history that has another writer than an import, or exceeds one transaction.
var errHistoryNotRewritable = errors.New("the history is not only an import's, or does not fit into one transaction")

// isRewriteCandidate reports whether result, a current version under an outer data key, is an import's. A grantee can
// set an import ID on a version that it cannot decrypt, so the scopes inside that of the version must have had none.
func (r *reencryption) isRewriteCandidate(ctx context.Context, result *encryptedResult) (bool, error) {
	if result.ImportID == 0 || r.importedKeys == nil || r.isDryRun || r.failsAtFirstCopy || r.followsUndelete {
		return false, nil
	}
	hasHadGrant, err := r.hasInnerScope(ctx, result.Key, result.ScopeLength, func(history scopeHistory) bool {
		return history.hasChangedAccess
	})
	return !hasHadGrant, err
}

// isNotRewritable reports whether err concerns the histories of a transaction, and not the session or the cluster.
func isNotRewritable(err error) bool {
	return errors.Is(err, errHistoryNotRewritable) || errors.Is(err, ErrNotFound) || errors.Is(err, ErrTooMuchWork) ||
		errors.Is(err, ErrQuotaExceeded) || IsUndecryptable(err)
}

// runForHistories calls run concurrently, and returns the first error.
func runForHistories(ctx context.Context, keys []string, run func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentHistoryCount)
	for index := range keys {
		group.Go(func() error { return run(ctx, index) })
	}
	return group.Wait()
}

// rewriteHistories rewrites the history of each of keys, and returns those for which that is impossible.
func (r *reencryption) rewriteHistories(ctx context.Context, keys []string) (remaining []string, _ error) {
	batchSize, err := r.computeBatchSize(ctx, len(keys))
	if err != nil {
		return nil, err
	}
	var singleKeys []string
	for batch := range slices.Chunk(keys, max(1, batchSize)) {
		batchRemainder, err := r.rewriteSmallHistories(ctx, batch)
		if err != nil {
			return nil, err
		}
		singleKeys = append(singleKeys, batchRemainder...)
	}
	isRewritten := make([]bool, len(singleKeys))
	err = runForHistories(ctx, singleKeys, func(ctx context.Context, index int) error {
		err := r.runBatchUntilNoConflict(ctx, func(ctx context.Context) error {
			operations, err := r.planRewrite(ctx, singleKeys[index], MaxTransactionBytes)
			if err != nil {
				return err
			}
			return r.commitRewrites(ctx, operations)
		})
		if isRewritten[index] = err == nil; isNotRewritable(err) {
			r.session.client.logger.Warn("the grant cannot keep the version numbers of an imported key",
				"key", singleKeys[index], "error", err)
			return nil
		}
		return err
	})
	for index, key := range singleKeys {
		if !isRewritten[index] {
			remaining = append(remaining, key)
		}
	}
	return remaining, err
}

// rewriteSmallHistories shares transactions between keys. It returns the keys that need their own, also after a
// conflict.
func (r *reencryption) rewriteSmallHistories(ctx context.Context, keys []string) (remaining []string, _ error) {
	plans := make([][]Operation, len(keys))
	if err := runForHistories(ctx, keys, func(ctx context.Context, index int) error {
		err := r.runBatch(ctx, func(ctx context.Context) (err error) {
			plans[index], err = r.planRewrite(ctx, keys[index], maxSharedHistoryBytes)
			return err
		})
		if isNotRewritable(err) {
			return nil
		}
		return err
	}); err != nil {
		return nil, err
	}
	var operations []Operation
	var pendingKeys []string
	for index, key := range keys {
		if plans[index] == nil {
			remaining = append(remaining, key)
		} else {
			operations, pendingKeys = append(operations, plans[index]...), append(pendingKeys, key)
		}
		if index+1 < len(keys) && len(operations)+len(plans[index+1]) <= MaxTransactionOperations {
			continue
		}
		err := r.runBatch(ctx, func(ctx context.Context) error { return r.commitRewrites(ctx, operations) })
		if errors.Is(err, ErrConflict) || isNotRewritable(err) {
			remaining = append(remaining, pendingKeys...)
		} else if err != nil {
			return nil, err
		}
		operations, pendingKeys = nil, nil
	}
	return remaining, nil
}

// commitRewrites returns ErrConflict if a key has changed since its planRewrite.
func (r *reencryption) commitRewrites(ctx context.Context, operations []Operation) error {
	if len(operations) == 0 {
		return nil
	}
	_, err := r.session.Commit(ctx, operations...)
	if errors.Is(err, ErrInvalid) { // It exceeds a limit of transactions.
		return errors.Join(errHistoryNotRewritable, err)
	}
	return err
}

// planRewrite returns the operations that rewrite a history with up to maxBytes of values, or nil if none are needed.
func (r *reencryption) planRewrite(ctx context.Context, key string, maxBytes int) ([]Operation, error) {
	// This read comes first, so that its change condition covers the others.
	current, err := r.session.Get(ctx, key)
	if err != nil && (current.Version == 0 || !errors.Is(err, ErrNotFound)) {
		return nil, err
	}
	if int(current.ScopeLength) >= len(r.scope) { // The pass over another scope has rewritten it.
		return nil, nil
	}
	metadata, err := r.session.GetMetadata(ctx, key)
	if err != nil {
		return nil, err
	}
	versions, err := r.buildHistory(ctx, key, &metadata, current, maxBytes)
	if err != nil {
		return nil, err
	}
	// The key's own settings would refuse or prune the puts.
	retention := MetadataUpdate{MaxVersions: new(uint32(len(metadata.Versions)))}
	settings := MetadataUpdate{
		MaxVersions: &metadata.MaxVersions, CASRequired: &metadata.CASRequired,
		DeleteVersionAfter: &metadata.DeleteVersionAfter, SetCustomMetadata: metadata.CustomMetadata,
	}
	// An import ID on the metadata outlasts the versions, and tells a rollback that the key is older than its times.
	update := NewUpdateMetadata(key, settings).WithImportID(cmp.Or(metadata.ImportID, current.ImportID))
	return slices.Concat([]Operation{
		NewChangeCondition(key, current.ChangeSequence, current.ChangeIndex), NewPurge(key),
		NewUpdateMetadata(key, retention),
	}, versions, []Operation{update}), nil
}

// buildHistory returns the operations that give a purged key the versions of metadata. Empty puts, which the later
// ones prune, stand for the pruned versions.
func (r *reencryption) buildHistory(
	ctx context.Context, key string, metadata *KeyMetadata, current Secret, maxBytes int,
) (operations []Operation, _ error) {
	isForeign := func(version VersionInfo) bool {
		return version.ImportID == 0 || version.ScopeLength < current.ScopeLength
	}
	versionCount := uint64(len(metadata.Versions))
	lastNumber := metadata.GetVaultVersion(metadata.CurrentVersion)
	if versionCount == 0 || lastNumber > MaxTransactionOperations || slices.ContainsFunc(metadata.Versions, isForeign) ||
		metadata.CurrentVersion-metadata.Versions[0].Version+1 != versionCount {
		return nil, errHistoryNotRewritable
	}
	operations = slices.Repeat([]Operation{NewPut(key, nil).WithImportID(current.ImportID)}, int(lastNumber-versionCount))
	byteCount := 0
	for _, version := range metadata.Versions {
		if version.IsDestroyed {
			operations = append(operations, NewPut(key, nil).WithImportID(version.ImportID), NewDestroy(key))
			continue
		}
		secret, err := connpool.RetryRequest(ctx, ErrRateLimited, func() (Secret, error) {
			if version.Version == current.Version && !current.IsDeleted {
				return current, nil
			}
			return r.session.GetDeletedVersion(ctx, key, version.Version)
		})
		if err != nil {
			return nil, err
		}
		if byteCount += len(secret.Value); byteCount > maxBytes {
			return nil, errHistoryNotRewritable
		}
		if secret.VersionInfo = version; version.IsDeleted {
			secret.DeletionTime = metadata.DeletedVersionExpiries[version.Version]
		}
		put := NewCopy(key, secret).WithImportID(version.ImportID)
		put.keepsVersions = false
		if operations = append(operations, put); version.IsDeleted {
			operations = append(operations, NewDelete(key).WithImportID(version.ImportID))
		}
	}
	return operations, nil
}
