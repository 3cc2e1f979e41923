package state

import (
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// StoredKey is a key with a value in a stored state. Record.Current holds its ciphertext, whatever its size.
type StoredKey struct {
	Name   string
	Record *wire.KeyRecord
}

// ReadStoredKeys returns the keys in source that start with namePrefix, satisfy isSelected, and had a value at
// the time of that state. It scans each table once, because a lookup in a backup decodes a whole chunk.
func ReadStoredKeys(source mvcc.Reader, namePrefix string, isSelected func(name string) bool) ([]StoredKey, error) {
	records := &recordReader{rules: rules.Current, source: source}
	timeNs := records.loadHead().TimeNs
	var keys []StoredKey
	versionsByBlobKey := map[string]*wire.VersionRecord{}
	start := buildKey(tableKey, namePrefix)
	records.scanRange(start, buildPrefixEnd(start), func(key, value []byte) bool {
		name, record := string(key[1:]), &wire.KeyRecord{}
		if !isSelected(name) || !records.decodeRecord(key, value, record) {
			return records.err == nil
		}
		records.classifyExpiry(record, record.Current)
		applyExpiry(record.Current, timeNs)
		if !hasValue(record.Current) {
			return true
		}
		keys = append(keys, StoredKey{Name: name, Record: record})
		if record.Current.HasBlob {
			versionsByBlobKey[string(buildNumberedKey(tableBlob, name, getCurrentVersion(record)))] = record.Current
		}
		return true
	})
	start = buildKey(tableBlob, namePrefix)
	records.scanRange(start, buildPrefixEnd(start), func(key, value []byte) bool {
		if version := versionsByBlobKey[string(key)]; version != nil {
			version.Ciphertext = append([]byte(nil), value...) // value would retain the chunk's earlier versions.
			delete(versionsByBlobKey, string(key))
		}
		return len(versionsByBlobKey) > 0
	})
	for key := range versionsByBlobKey {
		records.reportMissingRecord([]byte(key))
	}
	return keys, records.err
}

// ReadStoredDataKey returns a data key in source, with its wraps to the issuer of company and to its recovery key.
func ReadStoredDataKey(source mvcc.Reader, scope string, version uint64, company string) (*wire.WrappedDataKey, error) {
	records := &recordReader{rules: rules.Current, source: source}
	wrapped := &wire.WrappedDataKey{DataKey: records.loadDataKey(scope, version)}
	for _, isRecovery := range []bool{false, true} {
		record := &wire.WrapsRecord{}
		records.loadRecord(buildWrapsKey(scope, version, company, isRecovery), record)
		wrapped.Wraps = append(wrapped.Wraps, record.Wraps...)
	}
	return wrapped, records.err
}
