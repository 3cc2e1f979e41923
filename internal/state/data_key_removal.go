package state

import (
	"math"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/wire"
)

// dataKeyRetention is how long a superseded data key version outlives its last value and its replacement. It covers the
// lifetime of a pin, whose reader may fetch the key last, and that of a write. It is part of the replicated rules.
const dataKeyRetention = 15 * time.Minute

// hasDataKey reports whether a version up to the current one is still stored.
func (e *executor) hasDataKey(namespace string, version uint64) bool {
	return !e.head.HasDataKeyCounts || e.getBytes(buildNumberedKey(tableDataKey, namespace, version)) != nil
}

// updateDataKeyUse adds valueCount to the count of a data key version, and restarts its retention if the sum is 0.
func (e *executor) updateDataKeyUse(namespace string, version uint64, valueCount int64) {
	key, record := buildNumberedKey(tableDataKeyUse, namespace, version), &wire.DataKeyUseRecord{}
	e.loadRecord(key, record)
	if record.RemovalTimeNs != 0 {
		e.cancelTimer(buildTimerKey(record.RemovalTimeNs, timerDataKey, key))
		record.RemovalTimeNs, record.RemovalSkippedNs = 0, 0
	}
	record.ValueCount += valueCount
	if record.ValueCount == 0 {
		record.RemovalTimeNs, record.RemovalSkippedNs = e.head.TimeNs+int64(dataKeyRetention), e.head.SkippedNs
		e.scheduleTimer(buildTimerKey(record.RemovalTimeNs, timerDataKey, key), nil)
	}
	e.saveRecord(key, record)
}

// endDataKeyRetention handles the timer of the DataKeyUseRecord at useKey.
func (e *executor) endDataKeyRetention(useKey []byte, timeNs, skippedNs int64) {
	record := &wire.DataKeyUseRecord{}
	if !e.loadRecord(useKey, record) || record.RemovalTimeNs != timeNs || record.RemovalSkippedNs != skippedNs {
		return // A later use cannot cancel a deferred timer.
	}
	namespace, version := parseNumberedKey(useKey)
	if len(e.head.DataKeyCountCursor) > 0 {
		e.updateDataKeyUse(namespace, version, 0) // The count may be incomplete.
		return
	}
	e.writes.deleteKey(useKey)
	// The install of its successor restarts the retention of the current version.
	// A scope that was deleted, or created again since, has no current version.
	if status := e.loadNamespace(namespace).GetDataKeyStatus(); version < status.GetVersion() || len(status.GetCommitment()) == 0 {
		e.removeDataKey(namespace, version)
	}
}

// removeDataKey deletes a version with its wraps, and refunds the companies that were charged for them.
func (e *executor) removeDataKey(namespace string, version uint64) {
	e.writes.deleteKey(buildNumberedKey(tableDataKey, namespace, version))
	start, end := buildNumberedKey(tableWraps, namespace, version), buildNumberedKey(tableWraps, namespace, version+1)
	e.scanRange(start, end, func(key, value []byte) bool {
		record := &wire.WrapsRecord{}
		if !e.decodeRecord(key, value, record) {
			return false
		}
		e.addUsage(audit.GetOwner(namespace), -computeRecordBytes(namespace)-len(record.Wraps[0].Ciphertext), 0)
		for index, company := range record.RepairingCompanies {
			repair := &wire.WrapsRecord{Wraps: record.Wraps[index+1 : index+2], RepairingCompanies: []string{company}}
			e.addUsage(company, -repair.SizeVT(), 0)
		}
		e.writes.deleteKey(key)
		return true
	})
}

// listDataKeys observes no removal: until the next install, removals only shorten the list, so no result recurs.
func (q *queryEvaluator) listDataKeys(query *wire.DataKeyListQuery) *wire.QueryResult {
	access := q.authorizeScope(q.getAdministrator(), query.GetNamespace(), "", permissionAny)
	result := &wire.QueryResult{Code: access.code}
	q.observeScopes(&access.chain)
	afterVersion := max(query.GetAfterVersion(), access.chain.getInnermost().getRecord().GetDeletedDataKeyVersion())
	if afterVersion >= access.chain.getDataKeyStatus().GetVersion() {
		return result
	}
	start := buildNumberedKey(tableDataKey, query.Namespace, afterVersion+1)
	q.scanRange(start, buildNumberedKey(tableDataKey, query.Namespace, math.MaxUint64), func(key, _ []byte) bool {
		_, version := parseNumberedKey(key)
		result.DataKeyVersions = append(result.DataKeyVersions, version)
		return len(result.DataKeyVersions) < wire.MaxPageCount
	})
	return result
}
