package importexport

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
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
	current, err := sendRequest(ctx, k.importer, func(ctx context.Context) (client.Secret, error) {
		return k.importer.Session.Get(ctx, k.Key)
	})
	k.existingChange = getChangePosition(k.Key, current)
	switch {
	case err != nil && !errors.Is(err, client.ErrNotFound):
		return err
	case err == nil && bytes.Equal(current.Value, value):
		k.Action = ActionUnchanged
		return nil
	case current.CurrentVersion == 0:
		k.Action = ActionCreate
	case current.ImportID == version1ImportID && err == nil:
		k.Action = ActionUpdate
	default:
		return fmt.Errorf("%w: its current version was written or changed here, and differs from Vault's value", ErrDiverged)
	}
	if !k.importer.IsDryRun {
		_, err = k.importer.commitOperations(ctx, []client.Operation{
			client.NewChangeCondition(k.Key, current.ChangeSequence, current.ChangeIndex),
			client.NewPut(k.Key, value).WithExpectedVersion(current.CurrentVersion).WithImportID(version1ImportID),
		})
		if err != nil {
			return err
		}
	}
	k.VersionCount = 1
	return nil
}
