package importexport

import (
	"context"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/client"
)

// versionCopy is a version in Vault that the key lacks. One without a readable value becomes a destroyed placeholder,
// which keeps the numbers of its successors.
type versionCopy struct {
	number uint64
	// value is nil for a placeholder.
	value []byte
	// isDeleted marks a value that Vault has soft-deleted, and that comes from the history that is replaced.
	isDeleted bool
}

// versionAppender saves new versions in as many transactions as they need. Only the last may leave a key that has a
// value without one, because consumers see the state after each.
type versionAppender struct {
	*keyImport
	pending []versionCopy
	// hasInterimValue reports that the key's current version is a placeholder that repeats the value before it.
	hasInterimValue bool
}

// copyVersions appends Vault's versions from firstVersion.
func (k *keyImport) copyVersions(ctx context.Context, firstVersion uint64) error {
	appender := &versionAppender{keyImport: k}
	for number := firstVersion; number <= k.original.CurrentVersion; number++ {
		version, err := k.fetchVersion(ctx, number)
		for err == nil && !appender.hasRoomFor(version.value) {
			err = appender.commitPart(ctx)
		}
		if err != nil {
			return err
		}
		appender.pending = append(appender.pending, version)
	}
	return appender.commitPending(ctx, len(appender.pending), false)
}

// fetchVersion takes a value that Vault has soft-deleted from the history that the import replaces, if that has it.
func (k *keyImport) fetchVersion(ctx context.Context, number uint64) (versionCopy, error) {
	value, err := k.fetchValue(ctx, number)
	state, isRetained := k.original.Versions[number]
	if err != nil || value != nil || !k.replacesHistory || !isRetained || state.IsDestroyed {
		return versionCopy{number: number, value: value}, err
	}
	for _, version := range k.existing.Versions {
		if vaultNumber, _ := k.getVaultVersion(version); vaultNumber == number && !version.IsDestroyed {
			secret, err := sendRequest(ctx, k.importer, func(ctx context.Context) (client.Secret, error) {
				return k.importer.Session.GetDeletedVersion(ctx, k.Key, version.Version)
			})
			return versionCopy{number: number, value: append([]byte{}, secret.Value...), isDeleted: true}, err
		}
	}
	return versionCopy{number: number}, nil
}

func (a *versionAppender) hasRoomFor(value []byte) bool {
	byteCount := maxMetadataBytes + len(value) + (len(a.pending)+1)*2*(len(a.Key)+operationOverheadBytes)
	for _, version := range a.pending {
		byteCount += len(version.value)
	}
	if a.isBatched && byteCount-maxMetadataBytes > maxBatchedKeyBytes {
		return false
	}
	return len(a.pending) < maxVersionsPerTransaction && byteCount <= maxBatchBytes
}

// commitPart saves the pending versions up to the last with a value. If all are placeholders, which leave room for any
// value, the last of them repeats the key's current value until the next transaction.
func (a *versionAppender) commitPart(ctx context.Context) error {
	if a.isBatched {
		return errNotBatchable
	}
	if a.replacesHistory {
		return fmt.Errorf("%w: %s, and its history exceeds one transaction", ErrDiverged, shiftedNumbersReason)
	}
	for index, version := range slices.Backward(a.pending) {
		if version.value != nil {
			return a.commitPending(ctx, index+1, false)
		}
	}
	return a.commitPending(ctx, len(a.pending), a.currentPut != nil)
}

// commitPending saves the first versionCount pending versions.
func (a *versionAppender) commitPending(ctx context.Context, versionCount int, endsWithInterimValue bool) error {
	var operations []client.Operation
	if a.hasInterimValue {
		operations = append(operations, client.NewDestroy(a.Key))
	}
	outcome := a.Outcome // It counts only saved versions.
	for index, version := range a.pending[:versionCount] {
		state, isRetained := a.original.Versions[version.number]
		importID := a.baseImportID + version.number
		switch {
		case version.isDeleted:
			operations = append(operations, client.NewPut(a.Key, version.value).WithImportID(importID),
				client.NewDelete(a.Key).WithImportID(importID))
			continue
		case version.value != nil:
			a.currentPut = new(client.NewPut(a.Key, version.value).WithDefaultExpiry(state.DeletionTime.value))
			operations = append(operations, a.currentPut.WithImportID(importID))
			outcome.VersionCount++
			continue
		case endsWithInterimValue && index == versionCount-1:
			operations = append(operations, a.currentPut.WithImportID(importID))
		default:
			operations = append(operations, client.NewPut(a.Key, nil).WithImportID(importID), client.NewDestroy(a.Key))
		}
		if isRetained && !state.IsDestroyed {
			outcome.DeletedVersionCount++
		}
	}
	if err := a.commitVersions(ctx, operations); err != nil {
		return err
	}
	a.Outcome, a.hasInterimValue = outcome, endsWithInterimValue
	a.pending = slices.Delete(a.pending, 0, versionCount)
	return nil
}
