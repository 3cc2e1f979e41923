package state

import (
	"encoding/binary"

	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A key's record lists the ciphertext lengths and data key versions of its earlier versions, so that a put prunes the
// oldest without reading it, which would usually cost a read of the store.
// These constants are part of the replicated rules.
const (
	versionLengthBytes    = 2
	maxVersionLengthCount = 16
)

const typicalDataKeyVersionBytes = 3

// retireVersion stores the version that a put has replaced.
func (e *executor) retireVersion(key *mutableKey, version *wire.VersionRecord) {
	if !e.rules.Has(rules.VersionLengths) {
		e.saveVersion(key, version)
		return
	}
	// A current version has no record of its own, and no version number is reused.
	e.writes.insertRecord(e.scratch.buildNumberedKey(tableVersion, key.name, version.Metadata.Version), version)
	lengths := key.record.VersionLengths
	length := len(version.Ciphertext) // 0 for a blob.
	if version.Metadata.DeletionTimeNs != 0 || version.Metadata.ScopeLength != 0 {
		length = 0 // It may have a timer, and only its record names its scope.
	}
	lengths = append(key.versionLengths[:0], lengths[max(0, len(lengths)+versionLengthBytes-len(key.versionLengths)):]...)
	key.record.VersionLengths = binary.BigEndian.AppendUint16(lengths, uint16(length))
	if e.head.HasDataKeyCounts {
		_, dataKeys := cutExcessDataKey(key.record.VersionDataKeys, len(lengths)/versionLengthBytes)
		dataKeys = append(key.versionDataKeys[:0], dataKeys...)
		key.record.VersionDataKeys = binary.AppendUvarint(dataKeys, version.Metadata.DataKeyVersion)
	}
}

// cutExcessDataKey takes the first varint off encoded if that has more than maxCount. Otherwise oldest is 0.
func cutExcessDataKey(encoded []byte, maxCount int) (oldest uint64, rest []byte) {
	const continuationBit = 0x80
	varintCount := 0
	for _, value := range encoded {
		if value&continuationBit == 0 {
			varintCount++
		}
	}
	if varintCount <= maxCount {
		return 0, encoded
	}
	oldest, byteCount := binary.Uvarint(encoded)
	return oldest, encoded[byteCount:]
}

// takeOldestVersionLength precedes the removal of the oldest version. A result is 0 if only that version's record has it.
func takeOldestVersionLength(record *wire.KeyRecord) (length int, dataKeyVersion uint64) {
	lengths := record.VersionLengths
	if len(lengths) == 0 || uint64(len(lengths)/versionLengthBytes) != countVersions(record)-1 {
		return 0, 0
	}
	record.VersionLengths = lengths[versionLengthBytes:]
	dataKeyVersion, record.VersionDataKeys = cutExcessDataKey(record.VersionDataKeys, len(lengths)/versionLengthBytes-1)
	return int(binary.BigEndian.Uint16(lengths)), dataKeyVersion
}
