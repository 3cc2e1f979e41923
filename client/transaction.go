package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Limits of a write.
const (
	MaxKeyBytes   = wire.MaxKeyBytes
	MaxValueBytes = wire.MaxValueBytes
	// MaxTransactionOperations leaves room for a condition or a fresh data key with each operation.
	MaxTransactionOperations = wire.MaxOperationCount / 2
	// MaxTransactionBytes bounds a transaction's keys and values, plus about 60 bytes per operation.
	MaxTransactionBytes = connpool.MaxPayloadBytes
)

// maxBytesBesideInstall is about the size of an install itself.
const maxBytesBesideInstall = 8 << 10

// WriteResult is the recorded outcome of a write. When the cluster ordered a write and rejected it,
// the result accompanies the error, and its Receipt is not nil.
type WriteResult struct {
	// Sequence and Index place the write in the total order: its block, and its index there.
	Sequence uint64
	Index    uint32
	// Version is Versions[0]. With ErrConflict it is the current version of the conflicting key.
	Version uint64
	// Versions holds, for each operation of a successful write, its key's version afterwards.
	Versions []uint64
	// BaseVersion is as in KeyMetadata, at this write, if its last operation is a put.
	BaseVersion uint64
	// IsUnchanged reports that the only operation, a delete, undelete, destroy, purge or lift, changed nothing.
	IsUnchanged bool
	// FailedOperationIndex is the operation for which a transaction was rejected.
	FailedOperationIndex int
	Receipt              *Receipt
}

// Commit applies operations atomically and in order. They may span namespaces.
func (s *Session) Commit(ctx context.Context, operations ...Operation) (WriteResult, error) {
	namespaces, err := validateOperations(operations)
	if err != nil {
		return WriteResult{}, err
	}
	if index := s.findAppRoleRecordWrite(operations); index >= 0 {
		return WriteResult{FailedOperationIndex: index}, fmt.Errorf("%s: %w: only issuers write the records of AppRoles, "+
			"because an earlier value would revive a spent or destroyed secret ID; use `heptad workload role` and "+
			"`heptad workload secret-id`", operations[index].key, ErrInvalid)
	}
	return s.commitOperations(ctx, operations, namespaces)
}

func (s *Session) commitOperations(ctx context.Context, operations []Operation, namespaces []string) (WriteResult, error) {
	initial, maySeparateInstalls := initialVersions{}, true
	return retryWhileStale(func() (WriteResult, error) {
		transaction := &encryptedTransaction{}
		defer transaction.endFetches(s.client.dataKeys)
		if err := s.encryptOperations(ctx, transaction, operations, namespaces, initial); err != nil {
			return WriteResult{FailedOperationIndex: transaction.failedIndex}, err
		}
		hasOnlyInstalls := maySeparateInstalls && transaction.separateInstalls()
		submit := s.submitRequest
		if hasOnlyInstalls { // An unused data key changes nothing for the caller.
			submit = s.submitUntrackedRequest
		}
		result, recorded, err := submit(ctx, connpool.Payload{Transaction: wire.Encode(&transaction.message), IsData: true})
		if err != nil {
			return WriteResult{}, fmt.Errorf("%s: %w", operations[0].key, err)
		}
		if hasOnlyInstalls && recorded.Code == wire.Code_CODE_QUOTA_EXCEEDED {
			maySeparateInstalls = false // The other operations may free more than the installs add.
			return WriteResult{}, errStaleDataKey
		}
		if transaction.hasLostRace(recorded) {
			return WriteResult{}, errStaleDataKey
		}
		if recorded.Code != wire.Code_CODE_OK {
			result.Versions = nil
			if index := int(recorded.FailedOperationIndex); index < len(transaction.sourceIndexes) {
				result.FailedOperationIndex = transaction.sourceIndexes[index]
			}
			return result, convertCode(recorded.Code, operations[result.FailedOperationIndex].key)
		}
		transaction.cacheInstalledKeys(s.client.dataKeys, recorded.Operations)
		if hasOnlyInstalls {
			return WriteResult{}, errStaleDataKey
		}
		// The step that does an operation's work is its last, so it overwrites the others.
		result.Versions = make([]uint64, len(operations))
		for index, step := range recorded.Operations[:min(len(recorded.Operations), len(transaction.sourceIndexes))] {
			result.Versions[transaction.sourceIndexes[index]] = step.Version
			result.BaseVersion, result.IsUnchanged = step.BaseVersion, len(operations) == 1 && step.IsUnchanged
		}
		result.Version = result.Versions[0]
		transaction.endFetches(s.client.dataKeys)
		s.reencryptUndeleted(ctx, transaction.message.Operations, recorded.Operations)
		return result, nil
	})
}

// retryWhileStale repeats a write that lost a race with another data key or grant. Each failure is a
// recorded rejection, so the write cannot apply twice. The write's context ends the loop.
func retryWhileStale(write func() (WriteResult, error)) (WriteResult, error) {
	for {
		if result, err := write(); !errors.Is(err, errStaleDataKey) {
			return result, err
		}
	}
}

// validateOperations returns the namespace of each operation.
func validateOperations(operations []Operation) ([]string, error) {
	if len(operations) == 0 || len(operations) > MaxTransactionOperations {
		return nil, fmt.Errorf("%w: %d operations, expected 1 to %d", ErrInvalid, len(operations), MaxTransactionOperations)
	}
	namespaces := make([]string, len(operations))
	byteCount := 0
	for index, step := range operations {
		key, err := operation.ParseKey(step.key)
		if err != nil {
			return nil, newInvalidError(err)
		}
		if err := step.validate(); err != nil {
			return nil, fmt.Errorf("%s: %w: %w", step.key, ErrInvalid, err)
		}
		namespaces[index] = key.Namespace
		byteCount += len(step.key) + len(step.value)
	}
	return namespaces, checkPayloadSize(byteCount)
}

func checkPayloadSize(byteCount int) error {
	if byteCount > MaxTransactionBytes {
		return fmt.Errorf("%w: the transaction has %d bytes, limit %d", ErrInvalid, byteCount, MaxTransactionBytes)
	}
	return nil
}

type encryptedTransaction struct {
	message wire.Transaction
	// sourceIndexes maps each step of message to the caller's operation.
	sourceIndexes []int
	// failedIndex is the caller's operation for which encryptOperations has failed.
	failedIndex int
	keys        []writeKey
	// awaitedKeys are those for which the attempt has called dataKeyCache.startFetch.
	awaitedKeys []issuerapi.DataKeyName
}

func (t *encryptedTransaction) findKey(namespace string) *writeKey {
	for index := range t.keys {
		if t.keys[index].name.Namespace == namespace {
			return &t.keys[index]
		}
	}
	return nil
}

func (t *encryptedTransaction) endFetches(cache *dataKeyCache) {
	for _, name := range t.awaitedKeys {
		cache.endFetch(name)
	}
	t.awaitedKeys = nil
}

// separateInstalls reduces a large transaction to its installs, if it has any, and reports whether it did. Of the
// hosts that install a key at once, all but one are rejected, and would have had their values ordered in vain.
func (t *encryptedTransaction) separateInstalls() bool {
	if !slices.ContainsFunc(t.keys, func(key writeKey) bool { return key.install != nil }) {
		return false
	}
	installs, otherBytes := &encryptedTransaction{}, 0
	for index, step := range t.message.Operations {
		if step.GetInstallDataKey() != nil {
			installs.appendStep(t.sourceIndexes[index], step)
		} else {
			otherBytes += step.SizeVT()
		}
	}
	if otherBytes <= maxBytesBesideInstall {
		return false
	}
	for _, step := range installs.message.Operations {
		step.GetInstallDataKey().Fallbacks = nil // The next attempt can use a concurrent writer's key.
	}
	t.message.Operations, t.sourceIndexes = installs.message.Operations, installs.sourceIndexes
	return true
}

// hasLostRace reports that the attempt has installed a data key in a scope that was deleted meanwhile.
func (t *encryptedTransaction) hasLostRace(recorded *wire.Result) bool {
	if recorded.Code == wire.Code_CODE_OK || int(recorded.FailedOperationIndex) >= len(t.message.Operations) {
		return false
	}
	step := t.message.Operations[recorded.FailedOperationIndex]
	return recorded.Code == wire.Code_CODE_NAMESPACE_NOT_FOUND && isInnerScope(step.GetInstallDataKey().GetNamespace())
}

func (t *encryptedTransaction) appendStep(sourceIndex int, step *wire.Operation) {
	t.message.Operations, t.sourceIndexes = append(t.message.Operations, step), append(t.sourceIndexes, sourceIndex)
}

func (s *Session) encryptOperations(ctx context.Context, transaction *encryptedTransaction, operations []Operation, namespaces []string, initial initialVersions) error {
	if slices.ContainsFunc(operations, func(step Operation) bool { return step.keepsVersions || step.keepsExpiry }) {
		if err := s.requireProtocolVersion(ctx, "the write", rules.MinServingProtocolVersion, 0); err != nil {
			return err
		}
	}
	check := keyCheck{session: s, transaction: transaction, operations: operations, namespaces: namespaces, scopes: namespaces}
	if err := check.run(ctx); err != nil {
		return err
	}
	for index, step := range operations {
		transaction.failedIndex = index
		if condition := step.buildCondition(); condition != nil {
			transaction.appendStep(index, condition)
		}
		if step.kind != kindPut {
			if step.kind != kindCondition {
				transaction.appendStep(index, step.buildUnencryptedStep())
			}
			continue
		}
		key := transaction.findKey(check.scopes[index])
		if key.name.Version == 0 {
			prepared, err := s.prepareWriteKey(ctx, *key, initial, transaction)
			if err != nil {
				return s.convertWriteKeyError(ctx, *key, err)
			}
			*key = prepared
			if key.install != nil {
				transaction.appendStep(index, &wire.Operation{Kind: &wire.Operation_InstallDataKey{InstallDataKey: key.install}})
			}
		}
		ciphertext, err := envelope.EncryptValue(rand.Reader, key.key, step.key, step.value)
		if err != nil {
			return err
		}
		var scopeLength uint32
		if check.scopes[index] != namespaces[index] {
			scopeLength = uint32(len(check.scopes[index]))
		}
		transaction.appendStep(index, &wire.Operation{Kind: &wire.Operation_Put{Put: &wire.Put{
			Key: step.key, Ciphertext: ciphertext, DataKeyVersion: key.name.Version, ExpectedVersion: step.expectedVersion, ExpiresAtNs: step.getExpiryNs(),
			IsDataKeyFresh: true, HasDefaultExpiry: step.hasDefaultExpiry, ImportId: step.importID,
			ScopeLength: scopeLength, KeepsVersions: step.keepsVersions, RepeatsValue: step.repeatsValue,
		}}})
	}
	return nil
}

// convertWriteKeyError returns errStaleDataKey in place of err if the inner scope of checked was deleted since the
// check, and perhaps created again. The put then belongs under another data key.
func (s *Session) convertWriteKeyError(ctx context.Context, checked writeKey, err error) error {
	if !isInnerScope(checked.name.Namespace) || errors.Is(err, errStaleDataKey) || ctx.Err() != nil {
		return err
	}
	record, readErr := s.readNamespace(ctx, checked.name.Namespace)
	isReplaced := readErr == nil && !bytes.Equal(record.GetDataKeyStatus().GetCommitment(), checked.status.GetCommitment())
	if isReplaced || errors.Is(readErr, ErrNotFound) {
		return errStaleDataKey
	}
	return err
}

// submitRequest returns a recorded outcome, whatever its code.
func (s *Session) submitRequest(ctx context.Context, payload connpool.Payload) (WriteResult, *wire.Result, error) {
	result, recorded, err := s.submitUntrackedRequest(ctx, payload)
	recordOutcome(ctx, recorded, err)
	return result, recorded, err
}

// submitUntrackedRequest is submitRequest for a request that no WriteTracker should count.
func (s *Session) submitUntrackedRequest(
	ctx context.Context, payload connpool.Payload,
) (WriteResult, *wire.Result, error) {
	if err := checkPayloadSize(len(payload.Transaction)); err != nil {
		return WriteResult{}, nil, err
	}
	if err := s.renewer.logInIfExpired(ctx); err != nil {
		return WriteResult{}, nil, err
	}
	payload.SettleTimeout = s.settleTimeout
	usedNotAfter := s.renewer.notAfter.Load()
	outcome, err := s.replicas.Write(ctx, payload)
	if isNotAdmitted(err) && s.renewer.isReplaceable(usedNotAfter) {
		_ = s.renewer.replaceRefusedLogin(ctx, usedNotAfter, err) // For the next write: this one may have been applied.
	}
	if errors.Is(err, hostapi.ErrOverloaded) {
		err = ErrOverloaded
	}
	if errors.Is(err, hostapi.ErrNotAdmitted) && !errors.Is(err, ErrOutcomeUnknown) {
		err = fmt.Errorf("%w: %w", ErrDenied, err)
	}
	if err != nil {
		return WriteResult{}, nil, s.explainRefusal(ctx, err)
	}
	recorded := outcome.Result
	result := WriteResult{Sequence: recorded.Sequence, Index: recorded.Index, Versions: getVersions(recorded), Receipt: &Receipt{outcome: outcome}}
	if len(result.Versions) > 0 {
		result.Version = result.Versions[0]
	}
	return result, recorded, nil
}

// writeOperations commits operations that need no encryption.
func (s *Session) writeOperations(ctx context.Context, subject string, operations ...*wire.Operation) (WriteResult, error) {
	return s.writeDescribedOperations(ctx, func(*wire.Operation) string { return subject }, operations)
}

// writeDescribedOperations takes the subject of an error from the operation that has failed.
func (s *Session) writeDescribedOperations(
	ctx context.Context, describe func(*wire.Operation) string, operations []*wire.Operation,
) (WriteResult, error) {
	result, recorded, err := s.submitRequest(ctx, connpool.Payload{Transaction: wire.Encode(&wire.Transaction{Operations: operations})})
	if err != nil {
		err = fmt.Errorf("%s: %w", describe(operations[0]), err)
	} else {
		result.FailedOperationIndex = min(int(recorded.FailedOperationIndex), len(operations)-1)
		err = convertCode(recorded.Code, describe(operations[result.FailedOperationIndex]))
	}
	return result, err
}

func getVersions(result *wire.Result) []uint64 {
	versions := make([]uint64, len(result.Operations))
	for index, step := range result.Operations {
		versions[index] = step.Version
	}
	return versions
}
