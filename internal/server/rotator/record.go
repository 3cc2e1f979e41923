package rotator

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/credrotation"
)

const (
	// publicationBytes exceeds what a publication adds to the quota's usage, besides the published value.
	publicationBytes = 8 << 10
	// destroyedVersionBytes exceeds the usage of a destroyed version, besides its key's name.
	destroyedVersionBytes = 512
	// retainedVersionCount is the store's default for max_versions.
	retainedVersionCount = 10
)

var recordPadding = []byte(" ")

// recordWrite replaces a credential's record if it has expectedVersion.
//
// While the administrator's URL may be invalid, no quota may refuse the next write. So the record is then padded,
// and the next write destroys that version, which frees at least as many bytes as it adds.
type recordWrite struct {
	record          credrotation.Record
	expectedVersion uint64
	// paddedBytes is the size of expectedVersion if that is padded, or else 0.
	paddedBytes  int
	needsPadding bool
	// operations are committed in the same transaction.
	operations []client.Operation
}

// getPaddedBytes returns the size of an encoded record if it is padded, or else 0.
func getPaddedBytes(value []byte) int {
	if !bytes.HasSuffix(value, recordPadding) {
		return 0
	}
	return len(value)
}

// commitRecord also returns the paddedBytes of the next write.
func (c *Credential) commitRecord(ctx context.Context, s snapshot, write recordWrite) (client.WriteResult, int, error) {
	write.record.Version = write.expectedVersion + 1
	value, err := json.Marshal(write.record)
	if err != nil {
		return client.WriteResult{}, 0, err
	}
	if write.needsPadding {
		// Each write leaves a destroyed version, so the padding shrinks until pruning removes as many.
		minBytes, stepBytes := publicationBytes+len(s.PublishedValue), destroyedVersionBytes+len(c.stateKey)
		targetBytes := minBytes + retainedVersionCount*stepBytes
		if write.paddedBytes > 0 {
			targetBytes = max(write.paddedBytes-stepBytes, minBytes)
		}
		value = append(value, bytes.Repeat(recordPadding, max(targetBytes-len(value), 1))...)
	}
	operations := []client.Operation{newPermanentPut(c.stateKey, value, write.expectedVersion)}
	if write.paddedBytes > 0 {
		operations = append(operations, client.NewDestroy(c.stateKey, write.expectedVersion))
	}
	result, err := c.rotator.session.Commit(ctx, append(operations, write.operations...)...)
	return result, getPaddedBytes(value), err
}

// newPermanentPut ignores the key's delete_version_after, because a password is needed until a rotator replaces it.
func newPermanentPut(key string, value []byte, expectedVersion uint64) client.Operation {
	return client.NewPut(key, value).WithExpectedVersion(expectedVersion).WithDefaultExpiry(time.Time{})
}

// updateRecord saves the record of s, whose request or error the caller has changed, without taking the lock.
func (c *Credential) updateRecord(ctx context.Context, s snapshot) error {
	ctx, cancel := context.WithTimeout(ctx, c.rotator.readTimeout)
	defer cancel()
	paddedBytes := getPaddedBytes(s.state.Value)
	_, _, err := c.commitRecord(ctx, s, recordWrite{
		record: s.CopyRecord(), expectedVersion: s.state.CurrentVersion,
		paddedBytes: paddedBytes, needsPadding: paddedBytes > 0,
	})
	return err
}

// saveFailure saves a failure that occurred without the lock, with any request in s. It returns failure, or
// client.ErrConflict if s is outdated. It keeps an earlier error, so that retries do not prune the record's history.
func (c *Credential) saveFailure(ctx context.Context, s snapshot, failure error) error {
	if errors.Is(failure, client.ErrConflict) || errors.Is(failure, client.ErrNoQuorum) ||
		errors.Is(failure, client.ErrRateLimited) {
		return failure
	}
	if s.CheckAttempt(c.policy) != nil { // ReadStatuses finds that by itself.
		return failure
	}
	current, err := c.readSnapshot(ctx)
	if err != nil {
		return failure
	}
	// A destroy keeps the version, but restarts the generation to which the request in s refers.
	if current.state.CurrentVersion != s.state.CurrentVersion || current.Record.Generation != s.Record.Generation {
		return errLocked
	}
	hasNewRequest := current.Record.AddRequest(s.Record.RequiredGeneration, s.Record.IsRevoking)
	if hasNewRequest || current.Record.LastError == "" {
		current.Record.LastError = failure.Error()
		if err := c.updateRecord(ctx, current); errors.Is(err, client.ErrConflict) {
			return err
		}
	}
	return failure
}
