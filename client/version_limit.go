package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

var errTooManyVersions = limitErrors[wire.Code_CODE_TOO_MANY_RETAINED_VERSIONS]

// unprunedPuts are the puts without pruning that a transaction has for one key.
type unprunedPuts struct {
	firstIndex, putCount int
}

// listPutsNearVersionLimit omits the keys whose expected version shows that they have room for their puts.
func listPutsNearVersionLimit(operations []Operation) map[string]unprunedPuts {
	var putsByKey map[string]unprunedPuts
	for index, step := range slices.Backward(operations) {
		if !step.keepsVersions {
			continue
		}
		if putsByKey == nil {
			putsByKey = map[string]unprunedPuts{}
		}
		putsByKey[step.key] = unprunedPuts{firstIndex: index, putCount: putsByKey[step.key].putCount + 1}
	}
	maps.DeleteFunc(putsByKey, func(_ string, puts unprunedPuts) bool {
		expected := operations[puts.firstIndex].expectedVersion
		return expected != nil && *expected <= uint64(wire.MaxVersionCount-puts.putCount)
	})
	return putsByKey
}

// addVersionConditions refuses puts without pruning that would exceed a key's limit of versions, at which the replicas
// prune under protocol version 1. It starts transaction with the conditions that no put follows its count.
func (s *Session) addVersionConditions(
	ctx context.Context, transaction *encryptedTransaction, operations []Operation,
) error {
	putsByKey := listPutsNearVersionLimit(operations)
	if len(putsByKey) == 0 {
		return nil
	}
	answer, err := s.readMembership(ctx)
	if err != nil || rules.SelectRevision(answer.Result.GetMembership().GetProtocolVersion()).Has(rules.UnprunedCopies) {
		return err
	}
	var mutex sync.Mutex
	return runForScopes(ctx, slices.Collect(maps.Keys(putsByKey)), func(ctx context.Context, key string) error {
		currentVersion, err := s.checkVersionLimit(ctx, key, putsByKey[key].putCount)
		if errors.Is(err, ErrDenied) {
			return s.refuseUncountedPut(ctx, key)
		}
		if err != nil {
			return err
		}
		condition := NewVersionCondition(key, currentVersion)
		step := condition.buildCondition()
		mutex.Lock()
		defer mutex.Unlock()
		transaction.appendStep(putsByKey[key].firstIndex, step)
		transaction.versionConditions = append(transaction.versionConditions, step)
		return nil
	})
}

// checkVersionLimit returns the current version of key, or an error if it has no room for putCount more versions.
func (s *Session) checkVersionLimit(ctx context.Context, key string, putCount int) (currentVersion uint64, err error) {
	metadata, err := s.GetMetadata(ctx, key)
	switch {
	case errors.Is(err, ErrNotFound):
		return 0, nil
	case len(metadata.Versions)+putCount > wire.MaxVersionCount:
		return 0, fmt.Errorf("%s: %w", key, errTooManyVersions)
	}
	return metadata.CurrentVersion, err
}

// refuseUncountedPut returns ErrDenied if the session, which cannot read key, could prune it.
func (s *Session) refuseUncountedPut(ctx context.Context, key string) error {
	permissions, err := s.GetPermissions(ctx, key)
	if permissions&PermissionWrite != 0 {
		return fmt.Errorf("%s: %w: under protocol version 1, a put without pruning needs the permission read besides write",
			key, ErrDenied)
	}
	return err
}
