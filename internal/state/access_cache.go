package state

import (
	"bytes"
	"hash/maphash"
	"maps"
	"sync/atomic"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// Decoded messages take a few times the size of their encoding.
	decodedSizeFactor = 4
	// identityBytes estimates a membership.Identity without its ID.
	identityBytes = 256
	// namespaceAccessBytes estimates a namespaceAccess without grants.
	namespaceAccessBytes   = 768
	scopeWriteSlotCount    = 1 << 14
	maxLaterRevokedIDCount = 64
)

// accessCache holds decoded access records: namespaces, companies, revocations and signing keys. It is valid for all
// states from firstSequence until the next change to any such record but a scope's, which replaces it.
// A successor shares the maps that the change cannot affect.
// Entries are immutable, and a nil entry records an absence.
type accessCache struct {
	firstSequence uint64
	// These have a bit for each member whose company is known to have revoked nothing, or to need a check.
	unrevokedMembers, revokingMembers atomic.Uint64
	// records is by a record's key, and scopes by a scope's name.
	records boundedMap[string, any]
	scopes  *boundedMap[string, cachedScope]
	// revocations has the sequence number of the earliest revocation of an identity, which is immutable, or 0.
	revocations *boundedMap[*membership.Identity, uint64]
	// laterRevokedIDs were revoked after the creation of revocations, which does not apply to them. It is immutable.
	laterRevokedIDs map[string]bool
	// recent lets scopes and each Reader outlast the revocation of an ID.
	recent recentRevocations
}

func newAccessCache(firstSequence uint64) *accessCache {
	return &accessCache{
		firstSequence: firstSequence, scopes: &boundedMap[string, cachedScope]{},
		revocations: &boundedMap[*membership.Identity, uint64]{}, recent: recentRevocations{afterSequence: firstSequence},
	}
}

// inheritAccess takes the predecessor, or nil, of a cache that is not published. No reader's access may have changed.
func (c *accessCache) inheritAccess(previous *accessCache) {
	if previous != nil {
		c.scopes, c.revocations, c.laterRevokedIDs = previous.scopes, previous.revocations, previous.laterRevokedIDs
		c.recent = previous.recent
	}
}

// inheritRevocations is inheritAccess after the revocation of one ID. recent then tells which scopes it concerns.
func (c *accessCache) inheritRevocations(previous *accessCache, revokedID string) {
	if previous == nil {
		return
	}
	c.scopes, c.recent = previous.scopes, previous.recent.addRevocation(revokedID, c.firstSequence)
	if len(previous.laterRevokedIDs) < maxLaterRevokedIDCount {
		c.revocations, c.laterRevokedIDs = previous.revocations, map[string]bool{revokedID: true}
		maps.Copy(c.laterRevokedIDs, previous.laterRevokedIDs)
	}
}

type cachedScope struct {
	access *namespaceAccess
	// nextSequence is that of the reader that has loaded access.
	nextSequence uint64
	// revocationCount is that of the recentRevocations that access reflects.
	revocationCount uint64
	// isRenewed is set if access was loaded before some of those.
	isRenewed bool
}

// scopeWrites has, by the hash of a scope's name, the last block that has written or deleted such a scope. Execution
// sets it before it publishes the block. So a scope is the same in two published states that both include that block.
type scopeWrites [scopeWriteSlotCount]atomic.Uint64

func (w *scopeWrites) getSlot(name string) *atomic.Uint64 {
	return &w[maphash.String(hashSeed, name)%scopeWriteSlotCount]
}

// canFillCache is false for a reader without a cache, and after a storage error.
func (r *recordReader) canFillCache() bool { return r.cache != nil && r.err == nil }

// loadCachedRecord returns the shared access record at key, or nil if there is none.
func loadCachedRecord[T any, P interface {
	*T
	decodable
}](r *recordReader, key []byte) *T {
	cacheKey := string(key)
	if r.cache != nil {
		if entry, isCached := r.cache.records.getValue(cacheKey); isCached {
			return entry.(*T)
		}
	}
	var record *T
	value := r.getBytes(key)
	if value != nil {
		record = new(T)
		r.decodeRecord(key, bytes.Clone(value), P(record)) // The value would pin the memory around it.
	}
	if r.canFillCache() {
		r.cache.records.setValue(cacheKey, record, len(key)+decodedSizeFactor*len(value))
	}
	return record
}

// loadCachedNamespace returns the shared access of any scope, with its expired grants, or nil if there is none.
func (r *recordReader) loadCachedNamespace(name string) (access *namespaceAccess) {
	var isCacheable bool
	if r.cache != nil {
		entry, _ := r.cache.scopes.getValue(name)
		writeSequence := r.scopeWrites.getSlot(name).Load() // After the entry, so that it covers the entry's state.
		recent := &r.cache.recent
		isUnwritten := writeSequence < min(entry.nextSequence, r.nextSequence)
		// A wrong renewal must not make replicas diverge, so execution depends on none.
		mayRenew := isUnwritten && !r.isExecuting
		if isUnwritten && entry.revocationCount == recent.count && (mayRenew || !entry.isRenewed) {
			return entry.access
		}
		// A revocation of the executing block can still be rolled back, and its count would then be used again.
		isCacheable = max(writeSequence, recent.getLastSequence()) < r.nextSequence && entry.revocationCount <= recent.count
		if mayRenew && recent.leavesScopeUnchanged(entry) {
			return r.renewCachedScope(name, entry, isCacheable)
		}
	}
	key := buildKey(tableNamespace, name)
	name = string(key[1:]) // The argument may alias a frame.
	value := r.getBytes(key)
	if value != nil {
		header := &wire.NamespaceRecord{DataKeyStatus: &wire.DataKeyStatus{}}
		r.decodeRecord(key, bytes.Clone(value), header)
		access = r.buildNamespaceAccess(name, header)
	}
	if isCacheable && r.canFillCache() {
		entry := cachedScope{access: access, nextSequence: r.nextSequence, revocationCount: r.cache.recent.count}
		r.cache.scopes.setValue(name, entry, namespaceAccessBytes+len(key)+decodedSizeFactor*len(value))
	}
	return access
}

// renewCachedScope returns the access of an entry whose grantees the later revocations do not concern.
func (r *recordReader) renewCachedScope(name string, entry cachedScope, isCacheable bool) *namespaceAccess {
	// The last change of an unsaved invalidation is the company's, which every revocation moves.
	if access := entry.access; access != nil && access.record.InvalidationSum != access.header.InvalidationSum {
		entry.access = r.applyInvalidations(*access)
	}
	if isCacheable && r.canFillCache() {
		entry.revocationCount, entry.isRenewed = r.cache.recent.count, true
		r.cache.scopes.updateValue(name, entry)
	}
	return entry.access
}
