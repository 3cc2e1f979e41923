package importexport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/secretfile"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

// maxConflictCount bounds how often an import compares again after a concurrent write, such as the
// last transaction of an interrupted run.
const maxConflictCount = 3

// Action is what an import does to a key.
type Action string

// The actions. Only a Vault import and a rollback skip keys. Only a Revert deletes or keeps one, if it has no earlier
// value or that has expired.
const (
	ActionCreate    Action = "create"
	ActionUpdate    Action = "update"
	ActionUnchanged Action = "unchanged"
	ActionSkip      Action = "skip"
	ActionDelete    Action = "delete"
	ActionKeep      Action = "keep"
)

// Outcome is the result of importing one key.
type Outcome struct {
	Key    string
	Action Action
	// VersionCount is the number of values written.
	VersionCount int
	// DeletedVersionCount is the number of soft-deleted versions that became destroyed ones, because
	// Vault does not return their values.
	DeletedVersionCount int
	// Err is the reason for ActionSkip, and for ActionKeep if the value has expired. With another action, it names
	// the metadata that a restore has not applied.
	Err error
}

// Importer writes keys to a Store.
type Importer struct {
	Store
	// IsDryRun reads and compares everything, and writes nothing.
	IsDryRun bool
	// OnOutcome is called once per finished key, and never concurrently.
	OnOutcome func(Outcome)
	// OnKeyCount is called once by a Revert, before its first outcome.
	OnKeyCount func(keyCount int)

	mutex   sync.Mutex
	retries connpool.RetryGate
}

// startImport precedes every other request.
func (i *Importer) startImport(ctx context.Context) error {
	i.retries = connpool.NewRetryGate()
	return i.checkAccess(ctx)
}

func (i *Importer) reportOutcomes(outcomes ...Outcome) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, outcome := range outcomes {
		i.OnOutcome(outcome)
	}
}

// ValidateEntries checks that every entry can be stored under prefix. Its error quotes no input.
func ValidateEntries(prefix string, entries []secretfile.Entry) error {
	for _, entry := range entries {
		if _, err := operation.ParseKey(prefix + entry.Name); err != nil {
			return fmt.Errorf(`line %d: invalid name, expected no control character, no empty, "." or ".." segment, and at most %d bytes with the prefix`, entry.LineNumber, client.MaxKeyBytes)
		}
		if len(entry.Value) > client.MaxValueBytes {
			return fmt.Errorf("line %d: the value has %d bytes, limit %d", entry.LineNumber, len(entry.Value), client.MaxValueBytes)
		}
	}
	return nil
}

// ImportEntries puts each entry whose key does not already have its value, or has it only until an expiry.
// The entries must have passed ValidateEntries.
func (i *Importer) ImportEntries(ctx context.Context, entries []secretfile.Entry) error {
	if err := i.startImport(ctx); err != nil {
		return err
	}
	maxKeyCount, err := i.computeMaxKeysInFlight(ctx, len(entries))
	if err != nil {
		return err
	}
	maxBatchLength := min(maxKeyCount, client.MaxGetManyKeys)
	var batches [][]secretfile.Entry
	startIndex, byteCount := 0, 0
	for index, entry := range entries {
		entryBytes := len(i.Prefix) + len(entry.Name) + len(entry.Value) + operationOverheadBytes
		if index == 0 || index-startIndex == maxBatchLength || byteCount+entryBytes > maxBatchBytes {
			batches, startIndex, byteCount = append(batches, nil), index, 0
		}
		batches[len(batches)-1], byteCount = entries[startIndex:index+1], byteCount+entryBytes
	}
	return RunConcurrently(ctx, maxKeyCount/maxBatchLength, len(batches), func(ctx context.Context, index int) error {
		return i.importBatch(ctx, batches[index])
	})
}

// computeMaxKeysInFlight fits the concurrent batches into one second of the company's request rate. A replica admits
// a larger read too, but its debt can outlast the timeout of the next request.
func (i *Importer) computeMaxKeysInFlight(ctx context.Context, entryCount int) (int, error) {
	const maxKeyCount = batchConcurrency * client.MaxGetManyKeys
	if entryCount <= minRequestsPerSecond {
		return maxKeyCount, nil
	}
	quota, err := sendRequest(ctx, i, i.Session.GetQuota)
	return int(min(max(quota.MaxRequestsPerSecond, minRequestsPerSecond), maxKeyCount)), err
}

func retryOnConflict(write func() error) error {
	for conflictCount := 0; ; conflictCount++ {
		if err := write(); !errors.Is(err, client.ErrConflict) || conflictCount == maxConflictCount {
			return err
		}
	}
}

func (i *Importer) importBatch(ctx context.Context, entries []secretfile.Entry) error {
	err := retryOnConflict(func() error { return i.commitBatch(ctx, entries) })
	if !errors.Is(err, client.ErrTooMuchWork) || len(entries) == 1 { // A put also rewrites its key's metadata, and prunes.
		return err
	}
	if err := i.importBatch(ctx, entries[:len(entries)/2]); err != nil {
		return err
	}
	return i.importBatch(ctx, entries[len(entries)/2:])
}

func (i *Importer) commitBatch(ctx context.Context, entries []secretfile.Entry) error {
	keys := make([]string, len(entries))
	for index, entry := range entries {
		keys[index] = i.Prefix + entry.Name
	}
	results, err := i.readBatch(ctx, keys)
	if err != nil {
		return err
	}
	var operations []client.Operation
	outcomes := make([]Outcome, len(entries))
	for index, current := range results {
		if current.Err == nil && bytes.Equal(current.Value, entries[index].Value) && current.DeletionTime.IsZero() {
			outcomes[index] = Outcome{Key: current.Key, Action: ActionUnchanged}
			continue
		}
		outcomes[index] = Outcome{Key: current.Key, Action: ActionUpdate, VersionCount: 1}
		if !hasValue(current) {
			outcomes[index].Action = ActionCreate
		}
		operations = append(operations, client.NewPut(current.Key, entries[index].Value).WithExpectedVersion(current.CurrentVersion))
	}
	if len(operations) > 0 && !i.IsDryRun {
		if _, err := i.commitOperations(ctx, operations); err != nil {
			return err
		}
	}
	i.reportOutcomes(outcomes...)
	return nil
}
