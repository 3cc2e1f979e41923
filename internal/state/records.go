package state

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/state/layered"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	maxAccessCacheBytes     = 64 << 20
	cacheEntryOverheadBytes = 160
)

// ErrCorruptState reports a stored record that is missing or cannot be decoded.
var ErrCorruptState = errors.New("corrupt state")

type decodable interface {
	UnmarshalVTUnsafe(encoded []byte) error
}

// recordReader decodes the records of one state. After a storage error it reports every record as
// absent, so that the rules need no error paths; its owner checks err before it exposes any result.
type recordReader struct {
	source  layered.Reader
	members *membership.MemberList
	// cache is nil if the state is older than the last change to an access record.
	cache *accessCache
	err   error
}

func (r *recordReader) setError(err error) {
	if r.err == nil {
		r.err = err
	}
}

func (r *recordReader) getBytes(key []byte) []byte {
	if r.err != nil {
		return nil
	}
	value, err := r.source.Get(key)
	if err != nil {
		r.err = err
		return nil
	}
	return value
}

// decodeRecord makes the fields of record alias value, which is immutable.
func (r *recordReader) decodeRecord(key, value []byte, record decodable) bool {
	if err := record.UnmarshalVTUnsafe(value); err != nil {
		r.setError(fmt.Errorf("%w: key=%q: %w", ErrCorruptState, key, err))
		return false
	}
	return true
}

// loadRecord reports whether the record exists.
func (r *recordReader) loadRecord(key []byte, record decodable) bool {
	value := r.getBytes(key)
	return value != nil && r.decodeRecord(key, value, record)
}

// loadRequiredRecord is loadRecord for a record whose absence is corruption.
func (r *recordReader) loadRequiredRecord(key []byte, record decodable) bool {
	isFound := r.loadRecord(key, record)
	if !isFound {
		r.reportMissingRecord(key)
	}
	return isFound
}

func (r *recordReader) reportMissingRecord(key []byte) {
	r.setError(fmt.Errorf("%w: key=%q is missing", ErrCorruptState, key))
}

func (r *recordReader) scanRange(start, end []byte, visit func(key, value []byte) bool) {
	if r.err == nil {
		r.setError(r.source.Scan(start, end, visit))
	}
}

func (r *recordReader) loadHead() *wire.HeadRecord {
	head := &wire.HeadRecord{}
	r.loadRequiredRecord(buildHeadKey(), head)
	return head
}

func (r *recordReader) getCompanyName(member int) string { return r.members.Members[member].Name }

// accessCache holds decoded access records: namespaces, companies, revocations and signing keys.
// It is valid for all states from firstSequence until the next change to any such record, which
// replaces the whole cache. Entries are immutable, and a nil entry records an absence.
type accessCache struct {
	firstSequence uint64
	entries       sync.Map
	byteCount     atomic.Int64
}

// loadCached returns what decode makes of the access record at key, or nil if there is none.
func loadCached[T any](r *recordReader, key []byte, decode func(value []byte) *T) *T {
	if r.cache != nil {
		if entry, isCached := r.cache.entries.Load(string(key)); isCached {
			return entry.(*T)
		}
	}
	var entry *T
	value := r.getBytes(key)
	if value != nil {
		entry = decode(bytes.Clone(value)) // The value would pin the memory around it.
	}
	if r.cache != nil && r.err == nil {
		// Decoded messages take a few times the size of their encoding.
		size := int64(cacheEntryOverheadBytes + len(key) + 4*len(value))
		if r.cache.byteCount.Add(size) > maxAccessCacheBytes {
			r.cache.entries.Clear()
			r.cache.byteCount.Store(size)
		}
		r.cache.entries.Store(string(key), entry)
	}
	return entry
}

// loadCachedRecord is loadCached for a record that needs no further processing.
func loadCachedRecord[T any, P interface {
	*T
	decodable
}](r *recordReader, key []byte) *T {
	return loadCached(r, key, func(value []byte) *T {
		record := new(T)
		r.decodeRecord(key, value, P(record))
		return record
	})
}
