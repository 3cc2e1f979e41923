package state

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A DataKeyUseRecord counts the records of tableKey and tableVersion that hold a ciphertext under its data key version,
// including those of deleted and discarded versions. Earlier rules kept no count, so after the upgrade a scan visits
// both tables in key order. Meanwhile a record counts exactly if its key is below the cursor of that scan.

// countTimePerWork gives the scan about a sixteenth of log time. It is part of the replicated rules.
const countTimePerWork = 16 * time.Microsecond

// dataKeyUse is a change of a DataKeyUseRecord that the block has not saved yet.
type dataKeyUse struct {
	namespace  string
	version    uint64
	valueCount int64
}

func hasCiphertext(version *wire.VersionRecord) bool {
	return len(version.GetCiphertext()) > 0 || version.GetHasBlob()
}

// isVersionCounted takes the number of an earlier version of a key, or 0 for the current one.
func (e *executor) isVersionCounted(name string, number uint64) bool {
	cursor := e.head.DataKeyCountCursor
	switch {
	case len(cursor) == 0 || cursor[0] == tableDataKey:
		return e.head.HasDataKeyCounts
	case number == 0:
		return bytes.Compare(buildKey(tableKey, name), cursor) < 0
	default:
		return bytes.Compare(buildNumberedKey(tableVersion, name, number), cursor) < 0
	}
}

// countValue records that the record of a version gains a ciphertext, with valueCount 1, or loses it, with -1.
// number is as in isVersionCounted.
func (e *executor) countValue(key *mutableKey, number uint64, metadata *wire.VersionMetadata, valueCount int64) {
	if e.isVersionCounted(key.name, number) {
		scope := operation.GetDataKeyScope(key.name, key.parsed.Namespace, metadata.ScopeLength)
		e.addDataKeyUse(dataKeyUse{scope, metadata.DataKeyVersion, valueCount})
	}
}

// addDataKeyUse merges use with the previous change of the same transaction. So a put that prunes a version under its
// own data key leaves nothing to save.
func (e *executor) addDataKeyUse(use dataKeyUse) {
	if lastIndex := len(e.dataKeyUses) - 1; lastIndex >= e.initialUseCount {
		if last := e.dataKeyUses[lastIndex]; last.version == use.version && last.namespace == use.namespace {
			e.dataKeyUses = e.dataKeyUses[:lastIndex]
			use.valueCount += last.valueCount
		}
	}
	if use.valueCount != 0 {
		e.dataKeyUses = append(e.dataKeyUses, use)
	}
}

// countPut follows a put, which moves previous, if any, from the key's record to a record of its own.
func (e *executor) countPut(key *mutableKey, previous *wire.VersionRecord) {
	if hasCiphertext(previous) {
		e.countValue(key, 0, previous.Metadata, -1)
		e.countValue(key, previous.Metadata.Version, previous.Metadata, 1)
	}
	e.countValue(key, 0, key.record.Current.Metadata, 1)
}

// countErasure precedes the removal of a version's ciphertext.
func (e *executor) countErasure(key *mutableKey, version *wire.VersionRecord) {
	number := version.Metadata.Version
	if version == key.record.GetCurrent() {
		number = 0
	}
	if hasCiphertext(version) {
		e.countValue(key, number, version.Metadata, -1)
	}
}

// saveDataKeyUses ends a block, and writes each changed record once.
func (e *executor) saveDataKeyUses() {
	compareUses := func(first, second dataKeyUse) int {
		return cmp.Or(strings.Compare(first.namespace, second.namespace), cmp.Compare(first.version, second.version))
	}
	uses, valueCount := e.dataKeyUses, int64(0)
	slices.SortFunc(uses, compareUses)
	for index, use := range uses {
		valueCount += use.valueCount
		if isLast := index+1 == len(uses) || compareUses(use, uses[index+1]) != 0; isLast && valueCount != 0 {
			e.updateDataKeyUse(use.namespace, use.version, valueCount)
			valueCount = 0
		}
	}
}

// startDataKeyCount is part of the upgrade.
func (e *executor) startDataKeyCount() {
	e.head.HasDataKeyCounts, e.head.DataKeyCountCursor = true, []byte{tableKey}
}

// countEarlierValues does one block's share of the scan. elapsed is the log time since its parent. The scan ends with
// tableDataKey, where it schedules the removal of the versions without a value.
func (e *executor) countEarlierValues(elapsed time.Duration) {
	head, workEnd := e.head, e.writes.workCount+min(int64(elapsed/countTimePerWork), maxBackgroundWork)
	for isTableFinished := true; isTableFinished && len(head.DataKeyCountCursor) > 0; {
		start := head.DataKeyCountCursor
		head.DataKeyCountCursor = map[byte][]byte{tableKey: {tableVersion}, tableVersion: {tableDataKey}}[start[0]]
		e.scanRange(start, []byte{start[0] + 1}, func(key, value []byte) bool {
			if e.writes.workCount > workEnd {
				head.DataKeyCountCursor, isTableFinished = bytes.Clone(key), false
				return false
			}
			e.writes.workCount += computeRecordWork(key, value)
			e.countEarlierRecord(key, value)
			return e.err == nil
		})
	}
}

func (e *executor) countEarlierRecord(key, value []byte) {
	name, version := string(key[1:]), &wire.VersionRecord{}
	switch key[0] {
	case tableDataKey:
		namespace, dataKeyVersion := parseNumberedKey(key)
		e.updateDataKeyUse(namespace, dataKeyVersion, 0)
	case tableKey:
		record := &wire.KeyRecord{}
		e.decodeRecord(key, value, record)
		version = record.Current
	default:
		name, _ = parseNumberedKey(key)
		e.decodeRecord(key, value, version)
	}
	if hasCiphertext(version) {
		parsed, _ := operation.ParseKey(name) // The put validated it.
		scope := operation.GetDataKeyScope(name, parsed.Namespace, version.Metadata.GetScopeLength())
		e.addDataKeyUse(dataKeyUse{scope, version.Metadata.GetDataKeyVersion(), 1})
	}
}
