package state

import (
	"bytes"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// These constants are part of the replicated rules.
const (
	// maxRemovedVersionCount bounds the versions that a transaction removes itself, beyond one per key.
	// Later blocks remove the rest.
	maxRemovedVersionCount = 1024
	// discardTimePerWork gives those removals about a quarter of log time, however often blocks come.
	discardTimePerWork = 4 * time.Microsecond
)

// removeOldestVersions takes versions other than the current one out of the key.
func (e *executor) removeOldestVersions(key *mutableKey, versionCount uint64) {
	if versionCount > 1 {
		e.removedVersionCount += int(versionCount)
		if e.removedVersionCount > maxRemovedVersionCount && e.rules.Has(rules.BoundedWork) {
			e.discardOldestVersions(key, versionCount)
			return
		}
	}
	for range versionCount {
		number := key.record.OldestVersion
		length, dataKeyVersion := takeOldestVersionLength(key.record)
		if length > 0 && (dataKeyVersion != 0 || !e.head.HasDataKeyCounts) {
			e.countValue(key, number, &wire.VersionMetadata{DataKeyVersion: dataKeyVersion}, -1)
			e.addUsage(key.parsed.Company, -computeRecordBytes(key.name)-length, 0)
			e.writes.deleteKey(e.scratch.buildNumberedKey(tableVersion, key.name, number))
		} else {
			e.removeVersion(key, e.loadVersion(key.name, key.record, number))
		}
		advanceOldestVersion(key.record)
	}
}

// removeVersion accepts a nil version, which follows a storage error.
func (e *executor) removeVersion(key *mutableKey, version *wire.VersionRecord) {
	if version == nil {
		return
	}
	e.eraseCiphertext(key, version)
	e.addUsage(key.parsed.Company, -computeRecordBytes(key.name), 0)
	if version != key.record.GetCurrent() {
		e.writes.deleteKey(e.scratch.buildNumberedKey(tableVersion, key.name, version.Metadata.Version))
	}
}

// discardOldestVersions leaves the versions' records in place, and in the company's usage. No read reaches
// them any more, and no put can, because a version number is never reused.
func (e *executor) discardOldestVersions(key *mutableKey, versionCount uint64) {
	key.record.VersionLengths, key.record.VersionDataKeys = nil, nil
	for record := key.record; versionCount > 0; {
		discard := &wire.DiscardRecord{FirstVersion: record.OldestVersion, LastVersion: record.OldestVersion + versionCount - 1}
		if len(record.Gaps) > 0 {
			discard.LastVersion = min(discard.LastVersion, record.Gaps[0].PreviousVersion)
		}
		versionCount -= discard.LastVersion - discard.FirstVersion + 1
		record.OldestVersion = discard.LastVersion
		advanceOldestVersion(record)
		discardKey := buildNumberedKey(tableDiscard, key.name, discard.LastVersion)
		e.saveRecord(discardKey, discard)
		lowerCursor(&e.head.DiscardCursor, discardKey)
	}
}

// removeDiscardedVersions does one block's share of the removals. elapsed is the log time since its parent.
func (e *executor) removeDiscardedVersions(elapsed time.Duration) {
	cursor := e.head.DiscardCursor
	if len(cursor) == 0 {
		return
	}
	workEnd := e.writes.workCount + min(int64(elapsed/discardTimePerWork), maxBackgroundWork)
	e.head.DiscardCursor = nil
	e.scanRange(cursor, []byte{tableDiscard + 1}, func(discardKey, value []byte) bool {
		key, discard := &mutableKey{name: string(discardKey[1 : len(discardKey)-1-numberSize])}, &wire.DiscardRecord{}
		key.parsed, _ = operation.ParseKey(key.name) // The operation that discarded the versions validated it.
		e.decodeRecord(discardKey, value, discard)
		for ; discard.FirstVersion <= discard.LastVersion && e.err == nil; discard.FirstVersion++ {
			if e.writes.workCount > workEnd {
				e.head.DiscardCursor = bytes.Clone(discardKey)
				e.saveRecord(discardKey, discard)
				return false
			}
			e.scratch.reset()
			e.removeVersion(key, e.loadEarlierVersion(key.name, discard.FirstVersion))
		}
		e.writes.deleteKey(discardKey)
		return e.err == nil
	})
}
