package state

import (
	"math"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// loadStoredDataKeys returns the oldest stored versions of a namespace's data key and its current one.
// It observes no removal, for the reason given at listDataKeys.
func (q *queryEvaluator) loadStoredDataKeys(namespace string, currentVersion uint64) (keys []*wire.WrappedDataKey) {
	if currentVersion == 0 {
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

// readStoredWraps requires that the caller has authorized the subject. A version without a wrap has none in the result.
func (q *queryEvaluator) readStoredWraps(namespace string, currentVersion uint64, isRecovery bool) *wire.QueryResult {
	keys := q.loadStoredDataKeys(namespace, currentVersion)
	for _, key := range keys {
		var record wire.WrapsRecord
		q.loadRecord(buildWrapsKey(namespace, key.DataKey.GetVersion(), q.getCompanyName(q.reader.Member), isRecovery), &record)
		key.Wraps = record.Wraps
	}
	return &wire.QueryResult{Code: wire.Code_CODE_OK, StoredDataKeys: keys}
}

func (q *queryEvaluator) readStoredCommitments(namespace string) *wire.QueryResult {
	name, access := q.authorizeReader(operation.ParseNamespace, namespace, permissionAny)
	if access.code != wire.Code_CODE_OK {
		return &wire.QueryResult{Code: access.code}
	}
	q.observeChange(access.namespace.ChangeSequence)
	return &wire.QueryResult{
		Code: wire.Code_CODE_OK, OriginClusterId: q.getOriginID(),
		StoredDataKeys: q.loadStoredDataKeys(name.Namespace, access.namespace.DataKeyStatus.GetVersion()),
	}
}
