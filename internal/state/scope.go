package state

import (
	"strings"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// selectScopeParser returns parse, unless the block's rules know no scope but a namespace.
func (e *executor) selectScopeParser(parse nameParser) nameParser {
	if !e.rules.Has(rules.Scopes) {
		return operation.ParseNamespace
	}
	return parse
}

func (e *executor) executeCreateScope(create *wire.CreateScope, result *wire.OperationResult) wire.Code {
	if !e.rules.Has(rules.Scopes) {
		return wire.Code_CODE_INVALID
	}
	name, access := e.authorizeSigner(operation.ParseScope, create.Scope, permissionAdmin)
	if access.code != wire.Code_CODE_OK {
		return access.code
	}
	if access.chain.getInnermost().name == create.Scope {
		result.IsUnchanged = true
		return wire.Code_CODE_OK
	}
	record, namespace := e.buildScopeRecord(name), access.chain.scopes[0].record
	prefixLengths, keyLengths := namespace.PrefixScopeLengths, namespace.KeyScopeLengths
	if strings.HasSuffix(create.Scope, "/") {
		record.StalenessCount, prefixLengths = 1, prefixLengths|getLengthBit(len(create.Scope))
	} else {
		keyLengths |= getLengthBit(len(create.Scope))
	}
	if prefixLengths != namespace.PrefixScopeLengths || keyLengths != namespace.KeyScopeLengths {
		e.addPrincipalWork(namespace)
		namespace = namespace.CloneVT()
		namespace.PrefixScopeLengths, namespace.KeyScopeLengths = prefixLengths, keyLengths
		namespace.StalenessCount = max(1, namespace.StalenessCount)
		e.saveNamespace(name.Namespace, namespace)
	}
	e.saveNamespace(create.Scope, record)
	return wire.Code_CODE_OK
}

// buildScopeRecord returns the record of a new scope. Its data key versions continue above those of the namespace's
// deleted scopes, because clients cache keys by scope and version.
func (e *executor) buildScopeRecord(name operation.Key) *wire.NamespaceRecord {
	deletion := e.loadDeletion(name.Namespace)
	record := &wire.NamespaceRecord{
		CreatedSequence:    e.head.Sequence,
		WithdrawalSequence: deletion.Sequence,
		RecipientCompanies: []string{name.Company},
		AccessVersion:      1,
		DataKeyStatus:      &wire.DataKeyStatus{Version: deletion.HighestDataKeyVersion, IsStale: true},
		HasPurgeRecords:    deletion.Sequence != 0,
	}
	if e.rules.Has(rules.DeletedScopeKeys) {
		record.DeletedDataKeyVersion = deletion.HighestDataKeyVersion
	}
	return record
}

// buildDeletionKey names the permanent record that summarizes the deletions of a namespace and of its scopes.
func buildDeletionKey(namespace string) []byte {
	return buildNumberedKey(tablePurge, namespace, purgeBucketCount+1)
}

func (r *recordReader) loadDeletion(namespace string) *wire.PurgeRecord {
	record := &wire.PurgeRecord{}
	if r.rules.Has(rules.Scopes) {
		r.loadRecord(buildDeletionKey(namespace), record)
	}
	return record
}

// executeDeleteScope requires that all grants have been removed, so that the audit logs and a restore see each removal.
func (e *executor) executeDeleteScope(remove *wire.DeleteScope, result *wire.OperationResult) wire.Code {
	if !e.rules.Has(rules.Scopes) {
		return wire.Code_CODE_INVALID
	}
	name, access := e.authorizeSigner(operation.ParseScope, remove.Scope, permissionAdmin)
	access.requireScope(remove.Scope)
	isNamespace := name.Name == ""
	switch {
	case access.code != wire.Code_CODE_OK:
		return access.code
	case isNamespace && !e.isOwnerOperator(e.signer, name):
		return wire.Code_CODE_DENIED
	case remove.Scope == name.Company+"/"+operation.DefaultNamespace:
		return wire.Code_CODE_INVALID
	case remove.ChecksKeysOnly:
		return e.extendEmptyRange(remove.Scope, result)
	}
	scopes, code := e.listEmptyScopes(remove.Scope)
	if code != wire.Code_CODE_OK {
		return code
	}
	deletion := e.loadDeletion(name.Namespace)
	// Two further records of tablePurge outlive a namespace, whose quota has covered them so far.
	if deletion.Sequence == 0 && !e.reservePurgeBytes(name.Company, 3*computeRecordBytes(name.Namespace)) {
		return wire.Code_CODE_QUOTA_EXCEEDED
	}
	deletion.Sequence = e.head.Sequence
	for _, scope := range scopes {
		deletion.HighestDataKeyVersion = max(deletion.HighestDataKeyVersion, scope.record.DataKeyStatus.Version)
		e.deleteScopeRecord(scope)
	}
	e.saveRecord(buildDeletionKey(name.Namespace), deletion)
	e.updateCompanyRecord(name.Company, func(record *wire.CompanyRecord) { record.ScopeDeletionSequence = e.head.Sequence })
	if !isNamespace {
		namespace := access.chain.scopes[0].record.CloneVT()
		e.addPrincipalWork(namespace)
		namespace.WithdrawalSequence = e.head.Sequence // It replaces those of the deleted records (R4).
		e.saveNamespace(name.Namespace, namespace)
	}
	return wire.Code_CODE_OK
}

// listEmptyScopes returns a scope and those inside it, unless one of them has a key or a grant.
func (e *executor) listEmptyScopes(scope string) (scopes []*namespaceAccess, code wire.Code) {
	workEnd := e.writes.workCount + maxTransactionWork
	_, _, code = e.scanTombstones(scope, workEnd)
	e.scanScope(tableNamespace, scope, "", func(key, value []byte) bool {
		access := e.loadNamespaceAccess(string(key[1:]))
		scopes = append(scopes, access)
		isEmpty := access != nil && len(access.record.Grants) == 0
		if scopeCode := e.chargeEmptyRecord(value, isEmpty, workEnd); scopeCode != wire.Code_CODE_OK {
			code = scopeCode
		}
		return code == wire.Code_CODE_OK
	})
	return scopes, code
}

// scanScope visits in order the records of table whose names are scope or inside it, and follow the name after.
func (r *recordReader) scanScope(table byte, scope, after string, visit func(key, value []byte) bool) {
	r.scanScopeUnder(string([]byte{table}), scope, after, visit)
}

// scanScopeUnder is scanScope for the keys in which a name follows keyPrefix.
func (r *recordReader) scanScopeUnder(keyPrefix, scope, after string, visit func(key, value []byte) bool) {
	prefix := operation.ConvertToKeyOrPrefix(scope)
	if key := []byte(keyPrefix + scope); !strings.HasSuffix(scope, "/") && after < scope {
		if value := r.getBytes(key); value != nil && !visit(key, value) {
			return
		}
	}
	start, end := []byte(keyPrefix+max(prefix, after+"\x00")), buildPrefixEnd([]byte(keyPrefix+prefix))
	if strings.HasSuffix(prefix, "/") && string(start) < string(end) {
		r.scanRange(start, end, visit)
	}
}

// deleteScopeRecord leaves the scope's data keys to their timers, because a pinned reader may still need them.
func (e *executor) deleteScopeRecord(scope *namespaceAccess) {
	key, stored := buildKey(tableNamespace, scope.name), &wire.NamespaceRecord{}
	e.loadRequiredRecord(key, stored)
	e.addUsage(scope.owner, -computeRecordBytes(scope.name)-computePrincipalBytes(stored), -1)
	e.moveGrantTimer(scope.name, stored, nil)
	e.updateGranteeIndex(scope.name, stored, &wire.NamespaceRecord{}) // It may still store expired grants.
	e.writes.deleteKey(key)
	e.invalidateAccessRecord(key)
	e.invalidateMemoizedScope(scope.name)
	if status := scope.record.DataKeyStatus; len(status.Commitment) > 0 {
		e.updateDataKeyUse(scope.name, status.Version, 0)
	}
}
