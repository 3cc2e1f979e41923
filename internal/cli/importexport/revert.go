package importexport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxRevertBatchLength bounds the values in memory, whose sizes are unknown before they are read.
const maxRevertBatchLength = 64

// Revert selects the keys that return to an earlier state.
type Revert struct {
	// Name is Store.Prefix. Without its trailing slash, it also selects the key of that name.
	Name string
	// DeletesNewKeys soft-deletes the keys that had no value in the earlier state. Otherwise they are kept.
	DeletesNewKeys bool
	// RecoveryKey, unless it is nil, opens a backup's data keys that the issuer cannot.
	RecoveryKey []byte
}

func (r Revert) selectsKey(key string) bool {
	return key == r.Name || strings.HasPrefix(key, strings.TrimSuffix(r.Name, "/")+"/")
}

// keyChange is what reverts one key.
type keyChange struct {
	Outcome
	operations []client.Operation
	byteCount  int
	// position is the change of the key on which the plan is based.
	position changePosition
	// isPreparation is set if the key needs another change after this one.
	isPreparation bool
}

// changePlanner compares a key's current version with its earlier state.
type changePlanner func(ctx context.Context, current client.GetResult) (keyChange, error)

// planPut returns the change that makes the value and the expiry of earlier current.
func planPut(current client.GetResult, earlier client.Secret) keyChange {
	hasSameExpiry := current.DeletionTime.Equal(earlier.DeletionTime) &&
		current.ExplicitExpiry.Equal(earlier.ExplicitExpiry)
	if current.Err == nil && hasSameExpiry && bytes.Equal(current.Value, earlier.Value) {
		return keyChange{Outcome: Outcome{Action: ActionUnchanged}}
	}
	put := client.NewCopy(current.Key, earlier)
	change := keyChange{
		Outcome:    Outcome{Action: ActionCreate, VersionCount: 1},
		operations: []client.Operation{put.WithExpectedVersion(current.CurrentVersion)}, // The key may have cas_required.
		byteCount:  len(earlier.Value),
	}
	if hasValue(current) {
		change.Action = ActionUpdate
	}
	return change
}

// planExpired returns the change of a key whose earlier value would not be readable now even without the mistake.
func planExpired(expiryTime time.Time) keyChange {
	reason := fmt.Errorf("its earlier value expired at %s", expiryTime.UTC().Format(time.RFC3339))
	return keyChange{Outcome: Outcome{Action: ActionKeep, Err: reason}}
}

// planAbsence returns the change of a key that had no value in the earlier state.
func (r Revert) planAbsence(current client.GetResult) keyChange {
	switch {
	case !hasValue(current):
		return keyChange{Outcome: Outcome{Action: ActionUnchanged}}
	case r.DeletesNewKeys:
		return keyChange{Outcome: Outcome{Action: ActionDelete}, operations: []client.Operation{client.NewDelete(current.Key)}}
	default:
		return keyChange{Outcome: Outcome{Action: ActionKeep}}
	}
}

// listCurrentKeys returns the selected keys, deleted ones included.
func (i *Importer) listCurrentKeys(ctx context.Context, revert Revert) (keys []string, err error) {
	i.retries = connpool.NewRetryGate()
	if _, err := operation.ParseKey(revert.Name); err == nil {
		if _, err := i.readMetadata(ctx, revert.Name); err == nil {
			keys = append(keys, revert.Name)
		} else if !errors.Is(err, client.ErrNotFound) {
			return nil, err
		}
	}
	for options := (client.ListOptions{IsRecursive: true, IncludesDeleted: true}); ; {
		page, err := sendRequest(ctx, i, func(ctx context.Context) (client.Page, error) {
			return i.Session.ListPage(ctx, i.Prefix, options)
		})
		if hasOnlyKeyGrant := errors.Is(err, client.ErrDenied) && len(keys) > 0 && options.After == ""; hasOnlyKeyGrant {
			return keys, nil
		}
		keys, options.After = append(keys, page.Names...), page.NextAfter
		if err != nil || page.NextAfter == "" {
			return keys, err
		}
	}
}

func (i *Importer) readMetadata(ctx context.Context, key string) (client.KeyMetadata, error) {
	return sendRequest(ctx, i, func(ctx context.Context) (client.KeyMetadata, error) { return i.Session.GetMetadata(ctx, key) })
}

// revertKeys applies the change that planChange returns for each of keys.
func (i *Importer) revertKeys(ctx context.Context, keys []string, planChange changePlanner) error {
	i.OnKeyCount(len(keys))
	maxKeyCount, err := i.computeMaxKeysInFlight(ctx, len(keys))
	if err != nil {
		return err
	}
	batchLength := min(maxKeyCount, maxRevertBatchLength)
	batches := slices.Collect(slices.Chunk(keys, batchLength))
	concurrency := min(maxKeyCount/batchLength, batchConcurrency)
	return RunConcurrently(ctx, concurrency, len(batches), func(ctx context.Context, index int) (err error) {
		batch := &revertBatch{importer: i, planChange: planChange, pendingKeys: batches[index]}
		for err == nil && len(batch.pendingKeys) > 0 {
			err = retryOnChangeConflict(ctx, func() (changePosition, error) {
				err := batch.planAndCommit(ctx)
				return batch.failedPosition, err
			})
		}
		return err
	})
}

// revertBatch is keys that are read together.
type revertBatch struct {
	importer   *Importer
	planChange changePlanner
	// pendingKeys are those without a reported outcome.
	pendingKeys []string
	// failedPosition is that of the last change that has failed.
	failedPosition changePosition
}

func (b *revertBatch) planAndCommit(ctx context.Context) error {
	results, err := b.importer.readBatch(ctx, b.pendingKeys)
	if err != nil {
		return err
	}
	changes := make([]keyChange, len(results))
	var recordFailure sync.Once
	err = RunConcurrently(ctx, len(results), len(results), func(ctx context.Context, index int) error {
		current := results[index]
		change, err := b.planChange(ctx, current)
		if err == nil {
			change, err = b.importer.skipAtVersionLimit(ctx, current, change)
		}
		if len(change.operations) > 0 {
			// The read of current precedes all that planChange has read of the key.
			isUnchanged := client.NewChangeCondition(current.Key, current.ChangeSequence, current.ChangeIndex)
			change.operations = slices.Insert(change.operations, 0, isUnchanged)
			change.byteCount += len(change.operations) * (len(current.Key) + operationOverheadBytes)
		}
		change.Key, change.position = current.Key, getChangePosition(current.Key, current.Secret)
		if changes[index] = change; err != nil {
			recordFailure.Do(func() { b.failedPosition = change.position })
		}
		return err
	})
	if err != nil {
		return err
	}
	return b.commitChanges(ctx, changes)
}

// skipAtVersionLimit replaces a change whose put would fail, and with it those of all other keys of its batch.
func (i *Importer) skipAtVersionLimit(
	ctx context.Context, current client.GetResult, change keyChange,
) (keyChange, error) {
	if change.VersionCount == 0 || current.CurrentVersion < wire.MaxVersionCount {
		return change, nil
	}
	metadata, err := i.readMetadata(ctx, current.Key)
	if len(metadata.Versions) >= wire.MaxVersionCount {
		change = planSkip("it has %d versions, which is the limit; read the value that you need, and save it with `kv put`, "+
			"which prunes", wire.MaxVersionCount)
	}
	if errors.Is(err, client.ErrNotFound) { // The change's condition reports the purge.
		err = nil
	}
	return change, err
}

// commitChanges halves changes until each part fits a transaction.
func (b *revertBatch) commitChanges(ctx context.Context, changes []keyChange) (err error) {
	var operations []client.Operation
	var positions []changePosition // By operation.
	byteCount := 0
	for _, change := range changes {
		operations, byteCount = append(operations, change.operations...), byteCount+change.byteCount
		positions = append(positions, slices.Repeat([]changePosition{change.position}, len(change.operations))...)
	}
	isTooLarge := byteCount > maxBatchBytes && len(changes) > 1
	if len(operations) > 0 && !isTooLarge && !b.importer.IsDryRun {
		var result client.WriteResult
		if result, err = b.importer.commitOperations(ctx, operations); err != nil {
			b.failedPosition = positions[result.FailedOperationIndex]
		}
	}
	if isTooLarge || (errors.Is(err, client.ErrTooMuchWork) && len(changes) > 1) {
		if err := b.commitChanges(ctx, changes[:len(changes)/2]); err != nil {
			return err
		}
		return b.commitChanges(ctx, changes[len(changes)/2:])
	}
	if err != nil {
		return err
	}
	for _, change := range changes {
		if !change.isPreparation || b.importer.IsDryRun {
			b.pendingKeys = slices.DeleteFunc(b.pendingKeys, func(key string) bool { return key == change.Key })
			b.importer.reportOutcomes(change.Outcome)
		}
	}
	return nil
}
