package state

import (
	"cmp"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// presence is all that a list shows of a key.
type presence uint8

const (
	presenceAbsent presence = iota
	presenceWithoutValue
	presenceWithValue
)

func getPresence(record *wire.KeyRecord) presence {
	switch {
	case record.IsTombstone:
		return presenceAbsent
	case hasValue(record.Current):
		return presenceWithValue
	default:
		return presenceWithoutValue
	}
}

func hasValue(version *wire.VersionRecord) bool {
	metadata := version.GetMetadata()
	return metadata != nil && !metadata.IsDeleted && !metadata.IsDestroyed
}

func getCurrentVersion(record *wire.KeyRecord) uint64 {
	return record.GetCurrent().GetMetadata().GetVersion()
}

// hasPendingExpiry reports whether a version has an expiry time that its record does not reflect yet.
func hasPendingExpiry(version *wire.VersionRecord) bool {
	return hasValue(version) && version.Metadata.DeletionTimeNs != 0
}

// applyExpiry marks a version deleted if it has expired, and reports that. Timers do the same to the
// stored record, but can lag because their work per block is bounded.
func applyExpiry(version *wire.VersionRecord, nowNs int64) bool {
	if !hasPendingExpiry(version) || version.Metadata.DeletionTimeNs > nowNs {
		return false
	}
	version.Metadata.IsDeleted = true
	return true
}

// getDeletedVersionExpiry returns when a deleted version expired or would have, or 0. It follows applyExpiry, before
// which hasValue returned hadValue.
func getDeletedVersionExpiry(version *wire.VersionRecord, hadValue bool) int64 {
	switch {
	case !version.GetMetadata().GetIsDeleted():
		return 0
	case hadValue || version.IsExpired:
		return version.Metadata.DeletionTimeNs
	case version.HasExplicitExpiry && version.SuspendedExpiryNs == 0: // A delete followed its expiry.
		return version.Metadata.DeletionTimeNs
	default:
		return cmp.Or(version.SuspendedExpiryNs, version.DeletedDefaultExpiryNs)
	}
}

// loadKeyRecord returns a record in scratch memory, which is empty unless isStored.
func (r *recordReader) loadKeyRecord(name string) (record *wire.KeyRecord, isStored bool) {
	key, record := r.scratch.buildKey(tableKey, name), r.scratch.allocateKeyRecord()
	value := r.getScratchBytes(key)
	return record, value != nil && r.decodeKeyRecord(key, value, record)
}

// decodeKeyRecord puts the current version in scratch memory.
func (r *recordReader) decodeKeyRecord(key, value []byte, record *wire.KeyRecord) bool {
	record.Current = r.scratch.allocateVersion() // Decoding merges into it.
	isDecoded := r.decodeRecord(key, value, record)
	if getCurrentVersion(record) == 0 {
		record.Current = nil
	}
	return isDecoded
}

// loadVersion returns nil if the key does not retain that version, and otherwise a record in scratch
// memory. Number 0 selects the current one.
func (r *recordReader) loadVersion(name string, record *wire.KeyRecord, number uint64) *wire.VersionRecord {
	current := getCurrentVersion(record)
	version := record.Current
	if number != 0 && number != current {
		if number < record.OldestVersion || number > current || isInVersionGap(record, number) {
			return nil
		}
		version = r.loadEarlierVersion(name, number)
	}
	r.classifyExpiry(record, version)
	return version
}

// loadEarlierVersion requires a version that is stored and not current.
func (r *recordReader) loadEarlierVersion(name string, number uint64) *wire.VersionRecord {
	key, version := r.scratch.buildNumberedKey(tableVersion, name, number), r.scratch.allocateVersion()
	if value := r.getScratchBytes(key); value == nil {
		r.reportMissingRecord(key)
	} else if r.decodeRecord(key, value, version) {
		return version
	}
	return nil
}

// loadPurgeRecord returns nil if the namespace has no such record.
func (r *recordReader) loadPurgeRecord(namespace string, key []byte) *wire.PurgeRecord {
	// The tombstones and the purge records of a deleted namespace remain.
	if record := r.loadNamespace(namespace); record != nil && !record.HasPurgeRecords {
		return nil
	}
	record := &wire.PurgeRecord{}
	r.loadRecord(key, record)
	return record
}

// mutableKey is a private copy of a key's record. A key that never existed has a tombstone.
type mutableKey struct {
	name            string
	parsed          operation.Key
	record          *wire.KeyRecord
	isStored        bool
	initialPresence presence
	// versionLengths is the memory of record.VersionLengths, which otherwise aliases the stored record.
	versionLengths [maxVersionLengthCount * versionLengthBytes]byte
	// versionDataKeys is the same for record.VersionDataKeys, unless that is longer.
	versionDataKeys [maxVersionLengthCount * typicalDataKeyVersionBytes]byte
}

// openKey resets the scratch memory, and thus invalidates the key that was opened before.
func (e *executor) openKey(name string, parsed operation.Key) *mutableKey {
	e.scratch.reset()
	key := &e.openedKey
	*key = mutableKey{name: name, parsed: parsed}
	if key.record, key.isStored = e.loadKeyRecord(name); !key.isStored {
		key.record.IsTombstone = true
	}
	e.classifyExpiry(key.record, key.record.Current) // Before an operation changes the settings.
	if e.markIfExpired(key.record.Current) {
		key.record.PresenceSequence = e.head.Sequence
	}
	key.initialPresence = getPresence(key.record)
	return key
}

func (e *executor) openAuthorizedKey(name string, required permission) (*mutableKey, accessDecision) {
	parsed, access := e.authorizeSigner(operation.ParseKey, name, required)
	if access.code != wire.Code_CODE_OK {
		return nil, access
	}
	return e.openKey(name, parsed), access
}

// createKeyIfAbsent continues above every version that the key can have had before a purge, so that
// a compare-and-swap from that time fails.
func (e *executor) createKeyIfAbsent(key *mutableKey) {
	if !key.record.IsTombstone {
		return
	}
	if !key.isStored {
		key.record.BaseVersion = e.loadPurgeBucket(key.parsed).GetHighestVersion()
	}
	key.record.IsTombstone, key.record.CreatedAtNs = false, e.head.TimeNs
	e.addUsage(key.parsed.Company, computeRecordBytes(key.name), 1)
	e.invalidateEmptyRange(key)
}

func (e *executor) saveKey(key *mutableKey) {
	record := key.record
	if record.ChangeSequence != e.head.Sequence {
		record.PreviousChangeSequence = record.ChangeSequence
	}
	record.ChangeSequence, record.ChangeIndex, record.UpdatedAtNs = e.head.Sequence, e.requestIndex, e.head.TimeNs
	if getPresence(record) != key.initialPresence {
		record.PresenceSequence = e.head.Sequence
	}
	e.digests.invalidateKey(key.name, e.head.Sequence)
	e.saveRecord(e.scratch.buildKey(tableKey, key.name), record)
}

// saveVersion stores a version that is not current; saveKey stores the current one.
func (e *executor) saveVersion(key *mutableKey, version *wire.VersionRecord) {
	if version != key.record.Current {
		key.record.VersionLengths, key.record.VersionDataKeys = nil, nil
		e.saveRecord(e.scratch.buildNumberedKey(tableVersion, key.name, version.Metadata.Version), version)
	}
}
