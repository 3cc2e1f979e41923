package state

import (
	"bytes"
	"sync"
	"sync/atomic"
)

const (
	maxAccessCacheBytes     = 64 << 20
	cacheEntryOverheadBytes = 160
	// Decoded messages take a few times the size of their encoding.
	decodedSizeFactor = 4
	// identityBytes estimates a membership.Identity without its ID.
	identityBytes = 256
)

// accessCache holds decoded access records: namespaces, companies, revocations and signing keys.
// It is valid for all states from firstSequence until the next change to any such record, which
// replaces the whole cache. Entries are immutable, and a nil entry records an absence.
type accessCache struct {
	firstSequence uint64
	// unrevokedMembers has a bit for each member whose company is known to have revoked nothing.
	unrevokedMembers atomic.Uint64
	// entries maps a record's key to its decoded form, and a *membership.Identity, which is immutable,
	// to the sequence number of its earliest revocation.
	entries   sync.Map
	byteCount atomic.Int64
}

// addCacheEntry does nothing for a reader without a cache or after a storage error.
func (r *recordReader) addCacheEntry(key, entry any, byteCount int) {
	if r.cache == nil || r.err != nil {
		return
	}
	if size := int64(cacheEntryOverheadBytes + byteCount); r.cache.byteCount.Add(size) > maxAccessCacheBytes {
		r.cache.entries.Clear()
		r.cache.byteCount.Store(size)
	}
	r.cache.entries.Store(key, entry)
}

// loadCached returns what decode makes of the access record at key, or nil if there is none.
func loadCached[T any](r *recordReader, key []byte, decode func(key, value []byte) *T) *T {
	if r.cache != nil {
		if entry, isCached := r.cache.entries.Load(string(key)); isCached {
			return entry.(*T)
		}
	}
	var entry *T
	storedKey := bytes.Clone(key) // key may be scratch memory, which decode reuses.
	value := r.getBytes(storedKey)
	if value != nil {
		entry = decode(storedKey, bytes.Clone(value)) // The value would pin the memory around it.
	}
	r.addCacheEntry(string(storedKey), entry, len(key)+decodedSizeFactor*len(value))
	return entry
}

// loadCachedRecord is loadCached for a record that needs no further processing.
func loadCachedRecord[T any, P interface {
	*T
	decodable
}](r *recordReader, key []byte) *T {
	return loadCached(r, key, func(key, value []byte) *T {
		record := new(T)
		r.decodeRecord(key, value, P(record))
		return record
	})
}
