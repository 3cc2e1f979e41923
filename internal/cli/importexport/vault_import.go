package importexport

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/server/vaultdata"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxVaultVersion bounds the placeholders that one key's version number can require.
	maxVaultVersion = 1_000_000
	// maxVersionsPerTransaction allows two operations per version, a condition, two metadata updates, and a destroy or
	// a purge.
	maxVersionsPerTransaction = (client.MaxTransactionOperations - 4) / 2
	// maxMetadataBytes is the space that a transaction reserves for custom metadata.
	maxMetadataBytes = wire.MaxMetadataEntryCount * (wire.MaxMetadataNameBytes + wire.MaxMetadataValueBytes + 16)
)

// ErrDiverged reports a key whose versions are not the first versions of the key in Vault.
var ErrDiverged = errors.New("the key already has a different history")

// ImportVault copies the named keys with their versions, settings and custom metadata. Version N in
// Vault becomes version N above the key's base version. A key that cannot be
// copied is skipped; an invalid name fails the import before any write.
func (i *Importer) ImportVault(ctx context.Context, source *VaultSource, names []string) error {
	for _, name := range names {
		if _, err := operation.ParseKey(i.Prefix + name); err != nil {
			return fmt.Errorf("%w: Vault key %.200q: %w", client.ErrInvalid, name, err)
		}
	}
	if err := i.startImport(ctx); err != nil {
		return err
	}
	copyKey := (*keyImport).copyVersion1Key
	if !source.IsVersion1 {
		mountSettings, err := fetchData[vaultSettings](ctx, source, "config", "")
		if err != nil {
			return err
		}
		copyKey = func(key *keyImport, ctx context.Context) error { return key.copyKey(ctx, mountSettings) }
	}
	names, err := i.createKeys(ctx, source, names, copyKey)
	if err != nil {
		return err
	}
	return RunConcurrently(ctx, VaultConcurrency, len(names), func(ctx context.Context, index int) error {
		var key *keyImport
		err := retryOnChangeConflict(ctx, func() (changePosition, error) {
			key = i.newKeyImport(source, names[index])
			err := copyKey(key, ctx)
			return key.existingChange, err
		})
		if isReasonToSkip(err) {
			key.Action, key.Err, err = ActionSkip, err, nil
		}
		if err == nil {
			i.reportOutcomes(key.Outcome)
		}
		return err
	})
}

func isReasonToSkip(err error) bool {
	reasons := []error{ErrDiverged, client.ErrInvalid, ErrVaultDenied, ErrVaultNotFound}
	return slices.ContainsFunc(reasons, func(reason error) bool { return errors.Is(err, reason) })
}

// keyImport is one attempt to copy a key.
type keyImport struct {
	Outcome
	importer *Importer
	source   *VaultSource
	name     string
	original vaultMetadata
	// existing is the key in the cluster before this attempt.
	existing       client.KeyMetadata
	existingChange changePosition
	// currentPut would save the key's current value again. It is nil while the key has none.
	currentPut *client.Operation
	// isUnchanged is the condition that nobody else has changed the key since.
	isUnchanged client.Operation
	// baseImportID plus Vault's version number is the ImportID of that version's copy. It derives from the
	// key's creation time, so it differs for another mount's key, and for one that Vault has created anew.
	baseImportID uint64
	// replacesHistory makes the first and only transaction purge the key.
	replacesHistory bool
	// isBatched takes the key for absent, and leaves its one transaction in batchedOperations.
	isBatched         bool
	batchedOperations []client.Operation
	// current is the result of readCurrent.
	current client.Secret
}

func (i *Importer) newKeyImport(source *VaultSource, name string) *keyImport {
	return &keyImport{importer: i, source: source, name: name, Outcome: Outcome{Key: i.Prefix + name}}
}

func (k *keyImport) copyKey(ctx context.Context, mountSettings vaultSettings) (err error) {
	if k.original, err = fetchData[vaultMetadata](ctx, k.source, "metadata/"+k.source.Path+k.name, ""); err != nil {
		return err
	}
	k.original.inheritSettings(mountSettings)
	if k.original.CurrentVersion > maxVaultVersion || max(int(k.original.MaxVersions), len(k.original.Versions)) > wire.MaxVersionCount {
		return fmt.Errorf("%w: current_version=%d, limit %d; max_versions=%d and %d retained versions, limit %d", client.ErrInvalid,
			k.original.CurrentVersion, maxVaultVersion, k.original.MaxVersions, len(k.original.Versions), wire.MaxVersionCount)
	}
	if err := k.readExisting(ctx); err != nil {
		return err
	}
	digest := sha256.Sum256([]byte(k.original.CreatedTime))
	k.baseImportID = binary.BigEndian.Uint64(digest[:]) >> 1
	identifications, err := k.identifyEarlierCopies(ctx)
	if err != nil {
		return err
	}
	var copiedCount uint64
	if versions := k.existing.Versions; len(versions) > 0 {
		copiedCount, _ = k.getVaultVersion(versions[len(versions)-1])
	}
	if copiedCount > k.original.CurrentVersion {
		return fmt.Errorf("%w: it has %d versions, and Vault has %d", ErrDiverged, copiedCount, k.original.CurrentVersion)
	}
	operations, err := k.compareVersions(ctx, copiedCount < k.original.CurrentVersion)
	if err != nil {
		return err
	}
	operations = append(identifications, operations...)
	if k.Action == ActionUpdate && !k.hasSameSettings() && k.existing.ImportID != k.baseImportID {
		return fmt.Errorf("%w: its settings or custom metadata differ from Vault's, and no import of this key has set them", ErrDiverged)
	}
	if k.hasShiftedNumbers(copiedCount) {
		return k.replaceHistory(ctx)
	}
	if k.Action == ActionUpdate && len(operations) == 0 && copiedCount == k.original.CurrentVersion && k.hasSameSettings() {
		k.Action = ActionUnchanged
		return nil
	}
	// The new versions come first, so that the removal of their predecessor leaves the key a value.
	if copiedCount < k.original.CurrentVersion || len(operations) == 0 {
		if err := k.copyVersions(ctx, copiedCount+1); err != nil {
			return err
		}
	}
	for batch := range slices.Chunk(operations, maxVersionsPerTransaction) {
		if err := k.commitVersions(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

// readCurrent reads the key's current version and last change.
func (k *keyImport) readCurrent(ctx context.Context) (err error) {
	if !k.isBatched {
		k.current, err = sendRequest(ctx, k.importer, func(ctx context.Context) (client.Secret, error) {
			return k.importer.Session.Get(ctx, k.Key)
		})
		if err == nil {
			k.currentPut = new(client.NewPut(k.Key, k.current.Value).WithDefaultExpiry(k.current.DeletionTime))
		} else if !errors.Is(err, client.ErrNotFound) {
			return err
		}
	}
	k.existingChange = getChangePosition(k.Key, k.current)
	k.isUnchanged = client.NewChangeCondition(k.Key, k.current.ChangeSequence, k.current.ChangeIndex)
	return nil
}

// readExisting reads the key's last change first, so that isUnchanged covers all that the comparison reads.
func (k *keyImport) readExisting(ctx context.Context) error {
	err := k.readCurrent(ctx)
	if err != nil || k.isBatched {
		k.Action = ActionCreate
		return err
	}
	k.existing, err = sendRequest(ctx, k.importer, func(ctx context.Context) (client.KeyMetadata, error) {
		return k.importer.Session.GetMetadata(ctx, k.Key)
	})
	if k.Action = ActionUpdate; errors.Is(err, client.ErrNotFound) {
		k.Action, err = ActionCreate, nil
	}
	return err
}

func (k *keyImport) hasSameSettings() bool {
	return k.original.vaultSettings == vaultSettings{k.existing.MaxVersions, k.existing.CASRequired, vaultDuration(k.existing.DeleteVersionAfter)} &&
		maps.Equal(k.original.CustomMetadata, k.existing.CustomMetadata)
}

// fetchValue returns nil if Vault has no readable value for version.
func (k *keyImport) fetchValue(ctx context.Context, version uint64) ([]byte, error) {
	if state, isRetained := k.original.Versions[version]; !isRetained || state.IsDestroyed {
		return nil, nil
	}
	object, err := k.source.fetchObject(ctx, k.name, version, k.original.Versions[version])
	if object == nil || err != nil {
		return nil, err
	}
	return convertVaultObject(object, version)
}

// convertVaultObject returns the value for a version's object. It is not nil.
func convertVaultObject(object []byte, version uint64) ([]byte, error) {
	value, err := vaultdata.ConvertToValue(object)
	if text := jsontext.Value(object); err == nil && len(value) > client.MaxValueBytes && text.Format() == nil {
		value, err = vaultdata.ConvertToValue(text) // Vault escapes each <, > and & in six bytes.
	}
	if err == nil && len(value) > client.MaxValueBytes {
		err = fmt.Errorf("the value has %d bytes, limit %d", len(value), client.MaxValueBytes)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: version %d: %w", client.ErrInvalid, version, err)
	}
	return append([]byte{}, value...), nil
}

// commitVersions applies operations and the key's settings in one transaction, unless someone else has
// changed the key. The settings are suspended during the puts, which they would refuse, expire or prune.
func (k *keyImport) commitVersions(ctx context.Context, operations []client.Operation) error {
	suspended := client.MetadataUpdate{
		CASRequired: new(false), DeleteVersionAfter: new(time.Duration),
		MaxVersions:         new(uint32(max(1, len(k.original.Versions)))),
		ClearCustomMetadata: true, // Each operation rewrites it, which counts as work.
	}
	settings := client.MetadataUpdate{
		MaxVersions: &k.original.MaxVersions, CASRequired: &k.original.CASRequired, DeleteVersionAfter: new(time.Duration(k.original.DeleteVersionAfter)),
		ClearCustomMetadata: true, SetCustomMetadata: k.original.CustomMetadata,
	}
	var preamble []client.Operation
	if k.replacesHistory {
		preamble = append(preamble, client.NewPurge(k.Key))
	}
	isComplete := int(k.original.CurrentVersion) == len(k.original.Versions)
	if !k.isBatched || !isComplete || len(k.original.Versions) > wire.DefaultMaxVersions { // Or the defaults do the same.
		preamble = append(preamble, client.NewUpdateMetadata(k.Key, suspended))
	}
	update := client.NewUpdateMetadata(k.Key, settings).WithImportID(k.baseImportID)
	return k.commitIfUnchanged(ctx, slices.Concat(preamble, operations, []client.Operation{update}))
}

// commitIfUnchanged applies operations in one transaction, unless someone else has changed the key.
func (k *keyImport) commitIfUnchanged(ctx context.Context, operations []client.Operation) error {
	if operations = slices.Insert(operations, 0, k.isUnchanged); k.isBatched || k.importer.IsDryRun {
		k.batchedOperations = operations
		return nil
	}
	result, err := k.importer.commitOperations(ctx, operations)
	if err == nil {
		k.isUnchanged = client.NewChangeCondition(k.Key, result.Sequence, result.Index)
	}
	return err
}
