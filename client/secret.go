package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// MaxGetManyKeys bounds the keys of one GetMany.
const MaxGetManyKeys = wire.MaxMultiGetCount

// Secret is one version of a key.
type Secret struct {
	Value []byte
	VersionInfo
	// CurrentVersion is what CompareAndSwap must expect. A deleted key keeps its version.
	CurrentVersion uint64
	// BaseVersion and CustomMetadata are as in KeyMetadata. BaseVersion is 0 for a version above LastOffsetVersion.
	BaseVersion    uint64
	CustomMetadata map[string]string
	// ChangeSequence and ChangeIndex identify the write that last changed the key, such as a delete.
	ChangeSequence uint64
	ChangeIndex    uint32
	// LastChange is the last block that changed the key or the session's access to it.
	LastChange uint64
}

// Get returns the current version of key, which is "company/namespace/name". It reflects every write
// that was saved before the call. With ErrNotFound, the fields other than Value are still set.
func (s *Session) Get(ctx context.Context, key string) (Secret, error) {
	return s.GetVersion(ctx, key, 0)
}

// GetVersion is Get for one of the key's retained versions. Version 0 selects the current one.
func (s *Session) GetVersion(ctx context.Context, key string, version uint64) (Secret, error) {
	return s.readSecret(ctx, wire.NewGetQuery(key, version), 0)
}

// GetDeletedVersion is GetVersion, but also returns the value of a deleted or expired version other than 0 if the
// session may undelete it.
func (s *Session) GetDeletedVersion(ctx context.Context, key string, version uint64) (Secret, error) {
	if err := s.requireProtocolVersion(ctx, "a deleted value's read", rules.MinServingProtocolVersion, 0); err != nil {
		return Secret{}, err
	}
	query := wire.NewGetQuery(key, version)
	query.GetGet().IncludesDeleted = true
	return s.readSecret(ctx, query, 0)
}

// readSecret sends query, which is a get, and takes minSequence as readThrough does.
func (s *Session) readSecret(ctx context.Context, query *wire.Query, minSequence uint64) (Secret, error) {
	key := query.GetGet().Key
	parsed, err := operation.ParseKey(key)
	if err != nil {
		return Secret{}, newInvalidError(err)
	}
	s.prefetchDataKeys(ctx, key, parsed.Namespace)
	answer, err := s.readThrough(ctx, key, query, minSequence)
	return s.openSecret(ctx, key, parsed.Namespace, answer, err)
}

// openSecret decrypts the answer to a get, unless that has failed with err.
func (s *Session) openSecret(
	ctx context.Context, key, namespace string, answer connpool.ReadResult, err error,
) (Secret, error) {
	value := answer.Result.GetValue()
	secret := convertSecret(value, answer.LastChange)
	if err != nil {
		return secret, err
	}
	secret.Value, err = s.decryptValue(ctx, key, namespace, value)
	return secret, err
}

// GetResult is the answer of GetMany for one key.
type GetResult struct {
	Key string
	Secret
	// Err is what Get would return for this key: nil, ErrNotFound, ErrDenied or ErrDataKey.
	Err error
}

// GetMany returns the current versions of 1 to MaxGetManyKeys keys, in the order given and as of one
// sequence number, so it sees all of a transaction or none. The values and their custom metadata may total 4 MiB.
func (s *Session) GetMany(ctx context.Context, keys ...string) ([]GetResult, error) {
	encrypted, err := s.readEncryptedValues(ctx, nil, keys, nil)
	if err != nil {
		return nil, err
	}
	return s.buildGetResults(ctx, encrypted), nil
}

// buildGetResults decrypts the results of one multi-get.
func (s *Session) buildGetResults(ctx context.Context, encrypted []*encryptedResult) []GetResult {
	s.decryptResults(ctx, encrypted, issuerapi.MaxBatchSize, 0)
	results := make([]GetResult, len(encrypted))
	for index, result := range encrypted {
		results[index] = result.GetResult
	}
	return results
}

// readEncryptedValues takes point and versions as buildMultiGetQuery does.
func (s *Session) readEncryptedValues(ctx context.Context, point *wire.LogPoint, keys []string, versions map[string]uint64) ([]*encryptedResult, error) {
	if len(keys) == 0 || len(keys) > MaxGetManyKeys {
		return nil, fmt.Errorf("%w: %d keys, expected 1 to %d", ErrInvalid, len(keys), MaxGetManyKeys)
	}
	for _, key := range keys {
		if _, err := operation.ParseKey(key); err != nil {
			return nil, newInvalidError(err)
		}
	}
	answer, err := s.read(ctx, fmt.Sprintf("%d keys from %s", len(keys), keys[0]), buildMultiGetQuery(keys, point, versions))
	if answer.Result.GetCode() == wire.Code_CODE_LIMIT_EXCEEDED {
		return nil, fmt.Errorf("%d keys from %s: %w", len(keys), keys[0], ErrResultTooLarge)
	}
	if err != nil {
		return nil, err
	}
	return convertEncryptedValues(keys, answer)
}

func convertSecret(value *wire.KeyValue, lastChange uint64) Secret {
	return Secret{
		VersionInfo: convertVersion(value.GetVersion()), CurrentVersion: value.GetCurrentVersion(),
		BaseVersion: value.GetBaseVersion(), CustomMetadata: convertCustomMetadata(value.GetCustomMetadata()),
		ChangeSequence: value.GetChangeSequence(), ChangeIndex: value.GetChangeIndex(), LastChange: lastChange,
	}
}

// decryptValue overwrites value.Ciphertext.
func (s *Session) decryptValue(ctx context.Context, key, namespace string, value *wire.KeyValue) ([]byte, error) {
	name := getDataKeyName(key, namespace, value.GetVersion())
	if err := s.authorizeValue(ctx, name.Namespace, value); err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	dataKey, err := s.getDataKey(ctx, name)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	plaintext, err := envelope.DecryptValue(dataKey, key, value.GetCiphertext())
	if err != nil {
		return nil, fmt.Errorf("%s: %w: version=%d: %w", key, ErrDataKey, value.GetVersion().GetVersion(), err)
	}
	return plaintext, nil
}

// Put stores a new version of key.
func (s *Session) Put(ctx context.Context, key string, value []byte) (WriteResult, error) {
	return s.Commit(ctx, NewPut(key, value))
}

// CompareAndSwap is Put if the key's current version is expectedVersion, where 0 means that it has
// none. Otherwise it returns ErrConflict, with the current version in the result.
func (s *Session) CompareAndSwap(ctx context.Context, key string, expectedVersion uint64, value []byte) (WriteResult, error) {
	return s.Commit(ctx, NewPut(key, value).WithExpectedVersion(expectedVersion))
}

// Delete hides versions of key, by default the current one, and keeps their ciphertext for Undelete.
// If there is nothing to hide, it succeeds with WriteResult.IsUnchanged set, as do Undelete, Destroy
// and Purge.
func (s *Session) Delete(ctx context.Context, key string, versions ...uint64) (WriteResult, error) {
	return s.Commit(ctx, NewDelete(key, versions...))
}

// Undelete restores deleted or expired versions of key, by default the current one. If that predates the first grant on
// its prefix or key, Undelete then saves it as a new version, which that grant covers.
func (s *Session) Undelete(ctx context.Context, key string, versions ...uint64) (WriteResult, error) {
	return s.Commit(ctx, NewUndelete(key, versions...))
}

// Destroy permanently removes the values of versions of key, by default the current one.
func (s *Session) Destroy(ctx context.Context, key string, versions ...uint64) (WriteResult, error) {
	return s.Commit(ctx, NewDestroy(key, versions...))
}

// Purge permanently removes key with all its versions and metadata. Its version numbers are not
// reused, so a compare-and-swap from before the purge fails.
func (s *Session) Purge(ctx context.Context, key string) (WriteResult, error) {
	return s.Commit(ctx, NewPurge(key))
}

// Rollback stores the value and the explicit expiry of an earlier version as a new version. It returns
// ErrNotFound if that version is deleted, destroyed or pruned, and ErrConflict if another put intervenes.
func (s *Session) Rollback(ctx context.Context, key string, version uint64) (WriteResult, error) {
	if version == 0 {
		return WriteResult{}, fmt.Errorf("%s: %w: version=0, expected at least 1", key, ErrInvalid)
	}
	secret, err := s.GetVersion(ctx, key, version)
	if err != nil {
		return WriteResult{}, fmt.Errorf("read version %d of %w", version, err)
	}
	// A delete, a destroy or an expiry since the read leaves the current version as it is.
	hasValue := NewValueCondition(key, true)
	hasValue.conditionVersion = version
	result, err := s.Commit(ctx, NewVersionCondition(key, secret.CurrentVersion), hasValue,
		NewPut(key, secret.Value).WithExpectedVersion(secret.CurrentVersion).WithExpiry(secret.ExplicitExpiry))
	if errors.Is(err, ErrConflict) && result.FailedOperationIndex == 1 {
		err = fmt.Errorf("version %d of %s: %w", version, key, ErrNotFound)
	}
	if result.FailedOperationIndex = 0; err == nil {
		result.Version, result.Versions = result.Versions[2], result.Versions[2:]
	}
	return result, err
}
