package importexport

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// backupKey is a key with a value in a backup.
type backupKey struct {
	record *wire.KeyRecord
	// openDataKey calls the issuer once for all keys under one data key.
	openDataKey func() (client.DecryptFunc, error)
}

// RestoreBackup gives each selected key the value that it has in source, the state in a verified backup.
func (i *Importer) RestoreBackup(ctx context.Context, revert Revert, source mvcc.Reader) error {
	keys, err := i.listCurrentKeys(ctx, revert)
	if err != nil {
		return err
	}
	backupKeys, err := i.readBackupKeys(ctx, revert, source)
	if err != nil {
		return err
	}
	for key := range backupKeys {
		keys = append(keys, key)
	}
	slices.Sort(keys)
	return i.revertKeys(ctx, slices.Compact(keys), func(ctx context.Context, current client.GetResult) (keyChange, error) {
		stored, isStored := backupKeys[current.Key]
		if !isStored {
			return revert.planAbsence(current), nil
		}
		change, err := stored.planValue(current)
		if err != nil || change.Action == ActionKeep || change.Action == ActionSkip {
			return change, err
		}
		return i.addPurgedMetadata(ctx, current.Key, stored.record, change)
	})
}

func (i *Importer) readBackupKeys(ctx context.Context, revert Revert, source mvcc.Reader) (map[string]backupKey, error) {
	storedKeys, err := state.ReadStoredKeys(source, revert.Name, revert.selectsKey)
	if err != nil {
		return nil, fmt.Errorf("read the backup: %w", err)
	}
	if len(storedKeys) == 0 {
		return nil, fmt.Errorf("%w: the backup has no value under %s", client.ErrNotFound, revert.Name)
	}
	keys := make(map[string]backupKey, len(storedKeys))
	openers := map[issuerapi.DataKeyName]func() (client.DecryptFunc, error){}
	for _, stored := range storedKeys {
		parsed, err := operation.ParseKey(stored.Name)
		if err != nil {
			return nil, err
		}
		version := stored.Record.Current.Metadata
		scope := operation.GetDataKeyScope(stored.Name, parsed.Namespace, version.ScopeLength)
		name := issuerapi.DataKeyName{Namespace: scope, Version: version.DataKeyVersion}
		if openers[name] == nil {
			openers[name] = sync.OnceValues(func() (client.DecryptFunc, error) {
				return i.openDataKey(ctx, source, name, parsed.Company, revert.RecoveryKey)
			})
		}
		keys[stored.Name] = backupKey{record: stored.Record, openDataKey: openers[name]}
	}
	// A caller that cannot decrypt any of the backup must not delete new keys either.
	for _, stored := range storedKeys {
		if _, err = keys[stored.Name].openDataKey(); !errors.Is(err, envelope.ErrInvalidWrap) {
			break
		}
	}
	if errors.Is(err, client.ErrDenied) && !i.IsDryRun {
		return sendRequest(ctx, i, func(ctx context.Context) (map[string]backupKey, error) {
			return nil, i.Session.RecordDenial(ctx, err, client.DeniedWrite{PutKey: storedKeys[0].Name})
		})
	}
	return keys, err
}

func (i *Importer) openDataKey(
	ctx context.Context, source mvcc.Reader, name issuerapi.DataKeyName, company string, recoveryKey []byte,
) (client.DecryptFunc, error) {
	wrapped, err := state.ReadStoredDataKey(source, name.Namespace, name.Version, company)
	if err != nil {
		return nil, fmt.Errorf("read the backup: %w", err)
	}
	stored := client.BackupDataKey{Scope: name.Namespace, Version: name.Version, Commitment: wrapped.DataKey.Commitment}
	for _, wrap := range wrapped.Wraps {
		if wrap.IsRecovery {
			stored.RecoveryWraps = append(stored.RecoveryWraps, wrap.Ciphertext)
		} else {
			stored.Wraps = append(stored.Wraps, wrap.Ciphertext)
		}
	}
	return sendRequest(ctx, i, func(ctx context.Context) (client.DecryptFunc, error) {
		return i.Session.OpenBackupDataKeyWithRecoveryKey(ctx, stored, recoveryKey)
	})
}

func (k backupKey) planValue(current client.GetResult) (keyChange, error) {
	var earlier client.Secret
	if version := k.record.Current.Metadata; version.DeletionTimeNs != 0 {
		earlier.DeletionTime = time.Unix(0, version.DeletionTimeNs)
		if earlier.DeletionTime.Before(time.Now()) {
			return planExpired(earlier.DeletionTime), nil
		}
		if !version.HasDefaultExpiry {
			earlier.ExplicitExpiry = earlier.DeletionTime
		}
	}
	decrypt, err := k.openDataKey()
	if err == nil {
		earlier.Value, err = decrypt(current.Key, k.record.Current.Ciphertext)
	}
	if client.IsUndecryptable(err) && !errors.Is(err, client.ErrDenied) {
		return planSkip("%w", err), nil
	}
	if err != nil {
		return keyChange{}, fmt.Errorf("%s: %w", current.Key, err)
	}
	return planPut(current, earlier), nil
}
