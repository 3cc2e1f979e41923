package client

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/network/connpool"
)

// A copy of the current value would shift the version numbers of an imported key, which its consumers know from the
// source. So the first grant purges such a key and saves its whole history again, in one transaction. Numbers without
// the base version restart at 1 after a purge, so each version keeps its own.

// maxConcurrentHistoryCount bounds the keys of one scope whose histories are in memory.
const maxConcurrentHistoryCount = 16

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

// rewriteHistories rewrites the history of each of keys, and returns those for which that is impossible.
func (r *reencryption) rewriteHistories(ctx context.Context, keys []string) (remaining []string, _ error) {
	isRewritten := make([]bool, len(keys))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentHistoryCount)
	for index, key := range keys {
		group.Go(func() error {
			err := r.runBatchUntilNoConflict(ctx, func(ctx context.Context) error { return r.rewriteHistory(ctx, key) })
			isRewritten[index] = err == nil
			isImpossible := errors.Is(err, errHistoryNotRewritable) || errors.Is(err, ErrNotFound) ||
				errors.Is(err, ErrTooMuchWork) || errors.Is(err, ErrQuotaExceeded) || IsUndecryptable(err)
			if isImpossible {
				r.session.client.logger.Warn("the grant cannot keep the version numbers of an imported key",
					"key", key, "error", err)
				return nil
			}
			return err
		})
	}
	err := group.Wait()
	for index, key := range keys {
		if !isRewritten[index] {
			remaining = append(remaining, key)
		}
	}
	return remaining, err
}

// rewriteHistory returns ErrConflict if key changes meanwhile.
func (r *reencryption) rewriteHistory(ctx context.Context, key string) error {
	// This read comes first, so that its change condition covers the others.
	current, err := r.session.Get(ctx, key)
	if err != nil && current.Version == 0 {
		return err
	}
	if int(current.ScopeLength) >= len(r.scope) { // The pass over another scope has rewritten it.
		return nil
	}
	metadata, err := r.session.GetMetadata(ctx, key)
	if err != nil {
		return err
	}
	versions, err := r.buildHistory(ctx, key, &metadata, current)
	if err != nil {
		return err
	}
	// The key's own settings would refuse or prune the puts.
	retention := MetadataUpdate{MaxVersions: new(uint32(len(metadata.Versions)))}
	settings := MetadataUpdate{
		MaxVersions: &metadata.MaxVersions, CASRequired: &metadata.CASRequired,
		DeleteVersionAfter: &metadata.DeleteVersionAfter, SetCustomMetadata: metadata.CustomMetadata,
	}
	operations := slices.Concat([]Operation{
		NewChangeCondition(key, current.ChangeSequence, current.ChangeIndex), NewPurge(key),
		NewUpdateMetadata(key, retention),
	}, versions, []Operation{NewUpdateMetadata(key, settings).WithImportID(metadata.ImportID)})
	if _, err = r.session.Commit(ctx, operations...); errors.Is(err, ErrInvalid) { // It exceeds a limit of transactions.
		return errors.Join(errHistoryNotRewritable, err)
	}
	return err
}

// buildHistory returns the operations that give a purged key the versions of metadata. Empty puts, which the later
// ones prune, stand for the pruned versions.
func (r *reencryption) buildHistory(
	ctx context.Context, key string, metadata *KeyMetadata, current Secret,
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
			return r.session.GetDeletedVersion(ctx, key, version.Version)
		})
		if err != nil {
			return nil, err
		}
		if byteCount += len(secret.Value); byteCount > MaxTransactionBytes {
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
