package state

import (
	"errors"

	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// transactionState is the part of an executor that each transaction starts empty.
type transactionState struct {
	operationCount, selectedVersionCount, removedVersionCount int
	// escrowEntries are the audit entries of an escrow operation.
	escrowEntries []*wire.AuditEntry
	// initialUseCount is the length of dataKeyUses before the transaction.
	initialUseCount int
	// changedNamespace has changes of grants and blocks that are not saved yet.
	changedNamespace *namespaceChange
	// savedNamespaces lists the names whose entries in the namespaceMemo a rollback invalidates.
	savedNamespaces  []string
	hasPublishedKeys bool
	// memoBeforeRevocation, unless nil, holds the entries of the namespaceMemo that a rollback restores.
	memoBeforeRevocation map[string]memoizedNamespace
	// isSignerRevoked reports that an earlier operation has revoked the signer.
	isSignerRevoked bool
	// narrowingOperations holds the changes of grants that only withdraw access.
	narrowingOperations []*wire.SetGrant
	// fallbackVersions holds the installed version of each data key that a fallback has renumbered.
	fallbackVersions map[dataKeyName]uint64
}

// selectLimitCode returns code, which names a limit, unless the block's rules predate it.
func (e *executor) selectLimitCode(code wire.Code) wire.Code {
	if !e.rules.Has(rules.BoundedWork) {
		return wire.Code_CODE_LIMIT_EXCEEDED
	}
	return code
}

// executeTransaction returns a result that is valid until the next call.
func (e *executor) executeTransaction(encoded []byte) *wire.Result {
	operations, err := e.singlePut.decodeOperations(encoded, e.rules)
	switch {
	case errors.Is(err, wire.ErrDecodedSize), err == nil && len(operations) > wire.MaxOperationCount:
		return &wire.Result{Code: wire.Code_CODE_LIMIT_EXCEEDED}
	case err != nil, len(operations) == 0:
		return &wire.Result{Code: wire.Code_CODE_INVALID}
	}
	meter, isAllowed := e.startMeter(len(encoded), operations)
	if isAllowed {
		defer meter.chargeWork()
	} else if !meter.takeFreeRevocation() {
		return &wire.Result{Code: wire.Code_CODE_RATE_LIMITED}
	}
	cache, changeCount, hasAdmissionChanged := e.cache, len(e.changes), e.hasAdmissionChanged
	e.transactionState = transactionState{operationCount: len(operations), initialUseCount: len(e.dataKeyUses)}
	savepoint := e.writes.batch.GetSavepoint()
	for len(e.operationResults) < len(operations) {
		e.operationResults = append(e.operationResults, &wire.OperationResult{})
	}
	results := e.operationResults[:len(operations)]
	for index, entry := range operations {
		if index%mvcc.MaxPrefetchCount == 0 && index+1 < len(operations) {
			e.prefetchPuts(operations[index:])
		}
		*results[index] = wire.OperationResult{}
		code := e.executeOperation(entry, results[index])
		if code == wire.Code_CODE_OK {
			if !e.rules.Has(rules.BoundedWork) || index == len(results)-1 || !isPrincipalChange(operations[index+1]) {
				e.saveChangedNamespace()
			}
			code = meter.checkLimits(index)
		}
		if code == wire.Code_CODE_OK && index == len(results)-1 && !e.chargeSavedWrite(operations, e.changes[changeCount:]) {
			code = wire.Code_CODE_RATE_LIMITED
		}
		if code != wire.Code_CODE_OK {
			meter.restoreUsage()
			e.dataKeyUses = e.dataKeyUses[:e.initialUseCount]
			e.writes.batch.RollBack(savepoint)
			if e.memoBeforeRevocation != nil {
				e.namespaces.entries = e.memoBeforeRevocation
			}
			for _, name := range e.savedNamespaces {
				e.namespaces.invalidateEntry(name)
			}
			e.cache, e.changes, e.hasAdmissionChanged = cache, e.changes[:changeCount], hasAdmissionChanged
			failure := &wire.Result{Code: code, FailedOperationIndex: uint32(index)}
			if code == wire.Code_CODE_CONFLICT || code == wire.Code_CODE_CAS_REQUIRED && e.rules.Has(rules.VersionConditions) {
				failure.Operations = results[index : index+1]
			}
			return failure
		}
	}
	e.auditBytes.nextBytes = max(e.auditBytes.nextBytes, len(operations)*typicalAuditEntryBytes)
	e.auditOperations(operations, results)
	e.result = wire.Result{Code: wire.Code_CODE_OK, Operations: results}
	return &e.result
}

func (e *executor) executeOperation(entry *wire.Operation, result *wire.OperationResult) wire.Code {
	// Otherwise the signer could install a data key after the revocation that makes its keys stale (S4).
	if e.isSignerRevoked && entry.GetRevoke() == nil {
		return wire.Code_CODE_DENIED
	}
	switch kind := entry.Kind.(type) {
	case *wire.Operation_Put:
		return e.executePut(kind.Put, result)
	case *wire.Operation_Delete:
		return e.changeVersions(kind.Delete, wire.ChangeKind_CHANGE_KIND_DELETE, e.deleteVersion, result)
	case *wire.Operation_Undelete:
		return e.executeUndelete(kind.Undelete, result)
	case *wire.Operation_Destroy:
		return e.changeVersions(kind.Destroy, wire.ChangeKind_CHANGE_KIND_DESTROY, e.destroyVersion, result)
	case *wire.Operation_Purge:
		return e.executePurge(kind.Purge, result)
	case *wire.Operation_UpdateMetadata:
		return e.executeUpdateMetadata(kind.UpdateMetadata, result)
	case *wire.Operation_Condition:
		return e.executeCondition(kind.Condition, result)
	case *wire.Operation_InstallDataKey:
		return e.executeInstallDataKey(kind.InstallDataKey, result)
	case *wire.Operation_CreateNamespace:
		return e.executeCreateNamespace(kind.CreateNamespace, result)
	case *wire.Operation_CreateScope:
		return e.executeCreateScope(kind.CreateScope, result)
	case *wire.Operation_DeleteScope:
		return e.executeDeleteScope(kind.DeleteScope, result)
	case *wire.Operation_SetGrant:
		return e.executeSetGrant(kind.SetGrant, result)
	case *wire.Operation_RemoveGrant:
		return e.executeRemoveGrant(kind.RemoveGrant, result)
	case *wire.Operation_SetBlock:
		return e.executeSetBlock(kind.SetBlock, result)
	case *wire.Operation_RepairWraps:
		return e.executeRepairWraps(kind.RepairWraps)
	case *wire.Operation_Revoke:
		return e.executeRevoke(kind.Revoke)
	case *wire.Operation_PublishWrappingKeys:
		return e.executePublishWrappingKeys(kind.PublishWrappingKeys)
	case *wire.Operation_RegisterWorkload:
		return e.executeRegisterWorkload(kind.RegisterWorkload, result)
	case *wire.Operation_ConfirmTrust:
		return e.executeConfirmTrust(kind.ConfirmTrust)
	case *wire.Operation_SpendToken:
		return e.executeSpendToken(kind.SpendToken, result)
	case *wire.Operation_Escrow:
		return e.executeEscrow(kind.Escrow, result)
	default:
		return wire.Code_CODE_INVALID
	}
}
