package importexport

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/client"
)

// RollBack gives each selected key the value that its retained versions show for targetTime, which is log time.
func (i *Importer) RollBack(ctx context.Context, revert Revert, targetTime time.Time) error {
	keys, err := i.listCurrentKeys(ctx, revert)
	if err != nil {
		return err
	}
	if len(keys) == 0 {
		return fmt.Errorf("%w: no key matches %s, and a purged one needs a backup", client.ErrNotFound, revert.Name)
	}
	return i.revertKeys(ctx, keys, rollback{Revert: revert, importer: i, targetTime: targetTime}.planChange)
}

type rollback struct {
	Revert
	importer   *Importer
	targetTime time.Time
}

func planSkip(format string, arguments ...any) keyChange {
	return keyChange{Outcome: Outcome{Action: ActionSkip, Err: fmt.Errorf(format, arguments...)}}
}

func (r rollback) planChange(ctx context.Context, current client.GetResult) (change keyChange, err error) {
	if current.CurrentVersion == 0 || (hasValue(current) && !current.CreatedAt.After(r.targetTime)) {
		return keyChange{Outcome: Outcome{Action: ActionUnchanged}}, nil
	}
	metadata, err := r.importer.readMetadata(ctx, current.Key)
	if err == nil {
		change, err = r.planFromHistory(ctx, current, &metadata)
	}
	if errors.Is(err, client.ErrNotFound) {
		return keyChange{}, fmt.Errorf("%w: %s has changed during the rollback", client.ErrConflict, current.Key)
	}
	return change, err
}

func (r rollback) planFromHistory(ctx context.Context, current client.GetResult, metadata *client.KeyMetadata) (keyChange, error) {
	for _, version := range slices.Backward(metadata.Versions) {
		if !version.CreatedAt.After(r.targetTime) {
			return r.planVersion(ctx, current, version, metadata)
		}
	}
	if !metadata.CreatedAt.After(r.targetTime) && metadata.GetVaultVersion(metadata.OldestVersion) > 1 {
		return planSkip("its oldest retained version, %d, is from a later time", metadata.OldestVersion), nil
	}
	if metadata.CreatedAt.After(r.targetTime) && mayBeRewritten(metadata) {
		return planSkip("a grant or an import may have saved its history again at %s, and it has no earlier times; "+
			"roll back to that time, or use `kv restore`", metadata.CreatedAt.UTC().Format(time.RFC3339Nano)), nil
	}
	return r.planAbsence(current), nil
}

// mayBeRewritten reports whether a key has imported versions under an inner scope's data key, after a purge. A first
// grant leaves that, so the key's creation time does not show that it was absent before.
func mayBeRewritten(metadata *client.KeyMetadata) bool {
	isImported := func(version client.VersionInfo) bool { return version.ImportID != 0 }
	return metadata.BaseVersion > 0 && len(metadata.Versions) > 0 && metadata.Versions[0].ScopeLength > 0 &&
		(metadata.ImportID != 0 || slices.ContainsFunc(metadata.Versions, isImported))
}

// planVersion takes the version that was current at the target time.
func (r rollback) planVersion(
	ctx context.Context, current client.GetResult, version client.VersionInfo, metadata *client.KeyMetadata,
) (keyChange, error) {
	expiryTime := metadata.DeletedVersionExpiries[version.Version] // It is zero unless the version is deleted.
	hasExpired := !expiryTime.IsZero() && (expiryTime.Equal(version.DeletionTime) || expiryTime.Before(time.Now()))
	isEstimate := slices.Contains(metadata.EstimatedExpiryVersions, version.Version)
	switch {
	case version.IsDeleted && !version.DeletionTime.After(r.targetTime):
		return r.planAbsence(current), nil
	case hasExpired && isEstimate:
		return planSkip("version %d may have expired, because its delete did not record the expiry time; "+
			"`kv undelete` returns it", version.Version), nil
	case hasExpired:
		return planExpired(expiryTime), nil
	case version.IsDestroyed:
		return planSkip("version %d is destroyed", version.Version), nil
	case version.IsDeleted: // Its value cannot be read before the undelete.
		if _, err := sendRequest(ctx, r.importer, func(ctx context.Context) (struct{}, error) {
			return struct{}{}, r.importer.Session.CheckVersionAccess(ctx, current.Key, version.Version)
		}); err != nil {
			return planUnreadable(version.Version, err)
		}
		undelete := client.NewUndelete(current.Key, version.Version)
		if hasExplicitExpiry := !expiryTime.IsZero() && !version.HasDefaultExpiry; hasExplicitExpiry {
			undelete = undelete.WithoutExpiryReset() // The expiry time can pass before the write executes.
		} else {
			undelete = undelete.WithDefaultExpiry(expiryTime) // The key's present setting must not apply.
		}
		change := keyChange{
			Outcome:       Outcome{Action: ActionUpdate},
			operations:    []client.Operation{undelete},
			isPreparation: version.Version != current.CurrentVersion,
		}
		if !hasValue(current) {
			change.Action = ActionCreate
		}
		if change.isPreparation {
			change.VersionCount = 1
		}
		return change, nil
	}
	earlier, err := sendRequest(ctx, r.importer, func(ctx context.Context) (client.Secret, error) {
		return r.importer.Session.GetVersion(ctx, current.Key, version.Version)
	})
	if err != nil {
		return planUnreadable(version.Version, err)
	}
	return planPut(current, earlier), nil
}

// planUnreadable skips a key if err, from a read of version, concerns that version alone.
func planUnreadable(version uint64, err error) (keyChange, error) {
	switch {
	case errors.Is(err, client.ErrDenied):
		return planSkip("your grants do not cover version %d; one from before a prefix's first grant needs a grant on "+
			"the namespace", version), nil
	case client.IsUndecryptable(err):
		return planSkip("version %d cannot be decrypted: %w", version, err), nil
	default:
		return keyChange{}, err
	}
}
