package state

import (
	"math"
	"slices"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// loadStoredDataKeys returns the oldest stored versions of a namespace's data key and its current one.
// It observes no removal, for the reason given at listDataKeys.
func (q *queryEvaluator) loadStoredDataKeys(scope *namespaceAccess) (keys []*wire.WrappedDataKey) {
	namespace, currentVersion := scope.name, scope.record.DataKeyStatus.Version
	if len(scope.record.DataKeyStatus.Commitment) == 0 {
		return nil
	}
	var versions []uint64
	end := buildNumberedKey(tableDataKey, namespace, math.MaxUint64)
	q.scanRange(buildNumberedKey(tableDataKey, namespace, 1), end, func(key, _ []byte) bool {
		_, version := parseNumberedKey(key)
		if version < currentVersion {
			versions = append(versions, version)
		}
		return len(versions) < wire.MaxStoredDataKeyCount-1
	})
	for _, version := range append(versions, currentVersion) {
		keys = append(keys, &wire.WrappedDataKey{DataKey: q.loadDataKey(namespace, version)})
	}
	return keys
}

// loadDataKeysForKey is loadStoredDataKeys that includes the data key of the current value of key, unless key is empty.
func (q *queryEvaluator) loadDataKeysForKey(chain *scopeChain, key string) []*wire.WrappedDataKey {
	keys := q.loadStoredDataKeys(chain.getInnermost())
	if key == "" || len(keys) < wire.MaxStoredDataKeyCount {
		return keys
	}
	parsed, _ := operation.ParseKey(key) // The authorization validated it.
	record, isStored := q.loadKeyRecord(key)
	q.observeChange(record.ChangeSequence)
	if !isStored {
		q.observeChange(q.loadPurgeBucket(parsed).GetSequence())
	}
	used := record.GetCurrent().GetMetadata()
	isUsed := func(stored *wire.WrappedDataKey) bool { return stored.DataKey.GetVersion() == used.GetDataKeyVersion() }
	if hasCiphertext(record.Current) && used.ScopeLength == chain.getScopeLength() && !slices.ContainsFunc(keys, isUsed) {
		keys[len(keys)-2].DataKey = q.loadDataKey(chain.getInnermost().name, used.DataKeyVersion)
	}
	return keys
}

// readStoredWraps requires that the caller has authorized the subject. A version without a wrap has none in the result.
func (q *queryEvaluator) readStoredWraps(chain *scopeChain, query *wire.WrapsQuery) *wire.QueryResult {
	namespace, keys := chain.getInnermost().name, q.loadDataKeysForKey(chain, query.Key)
	for _, key := range keys {
		var record wire.WrapsRecord
		q.loadRecord(buildWrapsKey(namespace, key.DataKey.GetVersion(), q.getCompanyName(q.reader.Member), query.IsRecovery), &record)
		key.Wraps = record.Wraps
	}
	return &wire.QueryResult{Code: wire.Code_CODE_OK, StoredDataKeys: keys, ScopeLength: chain.getScopeLength()}
}

func (q *queryEvaluator) readStoredCommitments(query *wire.CommitmentsQuery) *wire.QueryResult {
	access := q.authorizeScope(q.reader, query.StoredNamespace, query.StoredKey, permissionAny)
	if access.code != wire.Code_CODE_OK {
		return &wire.QueryResult{Code: access.code}
	}
	q.observeScopes(&access.chain)
	return &wire.QueryResult{
		Code: wire.Code_CODE_OK, OriginClusterId: q.getOriginID(), ScopeLength: access.chain.getScopeLength(),
		StoredDataKeys: q.loadDataKeysForKey(&access.chain, query.StoredKey),
	}
}

// mayLackWraps reports whether a stored data key of scope may have no wrap to company. An outer grant makes a company a
// recipient without a write to the scope's record, so that record cannot tell.
func (q *queryEvaluator) mayLackWraps(scope *namespaceAccess, company string) bool {
	if company == scope.owner {
		return false
	}
	keys := q.loadStoredDataKeys(scope)
	return len(keys) == wire.MaxStoredDataKeyCount || slices.ContainsFunc(keys, func(key *wire.WrappedDataKey) bool {
		return q.getBytes(buildWrapsKey(scope.name, key.DataKey.GetVersion(), company, false)) == nil
	})
}
