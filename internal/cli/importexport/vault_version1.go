package importexport

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"

	"github.com/rivenmoor/heptad/client"
)

// version1ImportID marks the versions that come from a KV version 1 mount, which has no version numbers.
const version1ImportID = 1

// copyVersion1Key saves Vault's value as a new version, unless the key has it or another writer has changed the key.
func (k *keyImport) copyVersion1Key(ctx context.Context) error {
	object, err := fetchData[json.RawMessage](ctx, k.source, k.source.Path+k.name, "")
	if err != nil {
		return err
	}
	value, err := convertVaultObject(object, 1)
	if err != nil {
		return err
	}
	if err := k.readCurrent(ctx); err != nil {
		return err
	}
	switch hasValue := k.currentPut != nil; {
	case k.isBatched && len(value) > maxBatchedKeyBytes:
		return errNotBatchable
	case hasValue && bytes.Equal(k.current.Value, value):
		k.Action = ActionUnchanged
		return nil
	case k.current.CurrentVersion == 0:
		k.Action = ActionCreate
	case hasValue && k.current.ImportID == version1ImportID:
		k.Action = ActionUpdate
	default:
		return fmt.Errorf("%w: its current version was written or changed here, and differs from Vault's value", ErrDiverged)
	}
	put := client.NewPut(k.Key, value).WithExpectedVersion(k.current.CurrentVersion).WithImportID(version1ImportID)
	operations := []client.Operation{put}
	if k.Action == ActionUpdate { // Vault shows no reader the value that it has replaced.
		operations = append(operations, client.NewDelete(k.Key, k.current.Version).WithImportID(version1ImportID))
	}
	if err := k.commitIfUnchanged(ctx, operations); err != nil {
		return err
	}
	k.VersionCount = 1
	return nil
}
