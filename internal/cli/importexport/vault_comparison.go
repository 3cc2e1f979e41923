package importexport

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/client"
)

const shiftedNumbersReason = "a grant has shifted its version numbers"

// getVaultVersion returns a version's number in Vault, and whether an import of this key made its last put,
// delete or undelete. Only that record outlasts the gap that a restore leaves in the numbers.
func (k *keyImport) getVaultVersion(version client.VersionInfo) (number uint64, isImported bool) {
	if version.ImportID > k.baseImportID && version.ImportID-k.baseImportID <= maxVaultVersion {
		return version.ImportID - k.baseImportID, true
	}
	return k.existing.GetVaultVersion(version.Version), false
}

// identifyEarlierCopies sets the import ID in k.existing of each copy that a first grant of v0.4.0 has made without
// one, and returns the operations that save those IDs. Such a copy is the first version under an inner scope's data
// key, and has the value of its imported predecessor.
func (k *keyImport) identifyEarlierCopies(ctx context.Context) (operations []client.Operation, _ error) {
	for index := 1; index < len(k.existing.Versions); index++ {
		previous, version := k.existing.Versions[index-1], &k.existing.Versions[index]
		_, followsImport := k.getVaultVersion(previous)
		if !followsImport || version.ImportID != 0 || version.ScopeLength <= previous.ScopeLength ||
			!version.ExplicitExpiry.IsZero() {
			continue
		}
		previousValue, previousErr := k.readValue(ctx, previous.Version)
		value, err := k.readValue(ctx, version.Version)
		switch err := cmp.Or(previousErr, err); {
		case errors.Is(err, client.ErrNotFound):
		case err != nil:
			return nil, err
		case bytes.Equal(previousValue, value):
			version.ImportID = previous.ImportID
			undelete := client.NewUndelete(k.Key, version.Version).WithDefaultExpiry(version.DeletionTime)
			operations = append(operations, undelete.WithImportID(version.ImportID))
		}
	}
	return operations, nil
}

// hasShiftedNumbers reports whether a grant's copy has moved the key's current version above vaultNumber, its number in
// Vault. The far larger gap that a restore leaves is deliberate.
func (k *keyImport) hasShiftedNumbers(vaultNumber uint64) bool {
	number := k.existing.GetVaultVersion(k.existing.CurrentVersion)
	return number > vaultNumber && number-vaultNumber < maxVaultVersion
}

// replaceHistory purges the key and copies it again, in one transaction so that no consumer sees an earlier value.
func (k *keyImport) replaceHistory(ctx context.Context) error {
	for _, version := range k.existing.Versions {
		if _, isImported := k.getVaultVersion(version); !isImported && !version.IsDestroyed {
			return fmt.Errorf("%w: %s, and version %d was written or changed here", ErrDiverged, shiftedNumbersReason,
				k.existing.GetVaultVersion(version.Version))
		}
	}
	k.replacesHistory = true
	return k.copyVersions(ctx, 1)
}

// compareVersions returns the operations that repeat Vault's later changes of the existing versions. It fails
// with ErrDiverged rather than change a version that no import wrote, or append to a history that may be another.
func (k *keyImport) compareVersions(ctx context.Context, hasNewVersions bool) (operations []client.Operation, err error) {
	var unknownNumber uint64
	for _, version := range k.existing.Versions {
		number, isImported := k.getVaultVersion(version)
		expected, err := k.fetchValue(ctx, number)
		if err == nil && expected != nil && (!version.IsDeleted || version.IsDestroyed || !isImported) {
			err = k.compareValue(ctx, version.Version, number, expected)
		}
		if err != nil {
			return nil, err
		}
		state, isRetained := k.original.Versions[number]
		switch {
		case isImported || expected != nil:
			unknownNumber = 0
		case version.IsDestroyed:
		case !isRetained && hasNewVersions:
			return nil, fmt.Errorf("%w: version %d was written or changed here, and Vault's new versions would prune it", ErrDiverged, number)
		default:
			unknownNumber = number
		}
		var change client.Operation
		switch undelete := client.NewUndelete(k.Key, version.Version).WithDefaultExpiry(state.DeletionTime.value); {
		case version.IsDestroyed || !isRetained:
			continue
		case state.IsDestroyed:
			change = client.NewDestroy(k.Key, version.Version)
		case expected == nil && !version.IsDeleted:
			change = client.NewDelete(k.Key, version.Version).WithImportID(version.ImportID)
		case expected == nil:
			continue
		case version.IsDeleted || !version.DeletionTime.Equal(state.DeletionTime.value):
			change = undelete.WithImportID(version.ImportID)
		case !version.ExplicitExpiry.IsZero(): // An earlier release imported it so, and a patch would inherit the time.
			operations = append(operations, undelete)
			continue
		default:
			continue
		}
		if !isImported {
			return nil, fmt.Errorf("%w: version %d was written or changed here, and Vault has another deletion time for it or has destroyed it", ErrDiverged, number)
		}
		operations = append(operations, change)
	}
	if unknownNumber != 0 && hasNewVersions {
		return nil, fmt.Errorf("%w: version %d was written or changed here, and is not readable in Vault", ErrDiverged, unknownNumber)
	}
	return operations, nil
}

func (k *keyImport) readValue(ctx context.Context, version uint64) ([]byte, error) {
	if version == k.current.Version && k.currentPut != nil {
		return k.current.Value, nil
	}
	secret, err := sendRequest(ctx, k.importer, func(ctx context.Context) (client.Secret, error) {
		return k.importer.Session.GetVersion(ctx, k.Key, version)
	})
	return secret.Value, err
}

func (k *keyImport) compareValue(ctx context.Context, version, vaultNumber uint64, expected []byte) error {
	value, err := k.readValue(ctx, version)
	if errors.Is(err, client.ErrNotFound) || (err == nil && !bytes.Equal(value, expected)) {
		return fmt.Errorf("%w: version %d differs from Vault's", ErrDiverged, vaultNumber)
	}
	return err
}
