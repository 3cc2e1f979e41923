package state

import (
	"hash/maphash"
	"math/bits"
	"sync"

	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxDigestKeyBytes makes a slot three cache lines long. Longer keys are not cached.
	maxDigestKeyBytes = 134
	// The cache grows with the state, to 96 MiB.
	digestSlotsPerChunk = 1 << 12
	maxDigestSlotCount  = 1 << 19
)

// digestCache holds the result digests of successful gets of current versions, which do not depend on the
// reader. Most replicas answer a read with the digest alone, and a hit spares them the record and its hash.
//
// Execution invalidates a key's slot before it publishes a block that changes the key, and a slot accepts
// no entry from a state before its last invalidation. An entry therefore holds for every state from the key's
// last change through the newest one that was published with this cache.
type digestCache struct {
	slots []digestSlot
	// firstSequence is the state with which the cache was first published.
	firstSequence uint64
}

type digestSlot struct {
	mutex                sync.Mutex
	invalidationSequence uint64
	changeSequence       uint64
	digest               wire.Digest
	// isReferenced gives an entry that was read again a second chance, so that a key that is read once
	// does not evict a busy one.
	isReferenced bool
	// keyLength is 0 in an empty slot.
	keyLength uint8
	key       [maxDigestKeyBytes]byte
}

// growDigestCache returns previous, which may be nil, unless the state needs a larger cache.
func growDigestCache(previous *digestCache, database *mvcc.Database, sequence uint64) *digestCache {
	slotCount := min(digestSlotsPerChunk<<bits.Len(uint(database.GetChunkCount()-1)), maxDigestSlotCount)
	if previous != nil && len(previous.slots) >= slotCount {
		return previous
	}
	return &digestCache{slots: make([]digestSlot, slotCount), firstSequence: sequence}
}

func (c *digestCache) getSlot(key string) *digestSlot {
	return &c.slots[maphash.String(hashSeed, key)&uint64(len(c.slots)-1)]
}

func (s *digestSlot) hasKey(key string) bool { return key != "" && string(s.key[:s.keyLength]) == key }

// findDigest returns the entry of key for the state at sequence.
func (c *digestCache) findDigest(key string, sequence uint64) (digest wire.Digest, changeSequence uint64, isCached bool) {
	slot := c.getSlot(key)
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if !slot.hasKey(key) || sequence < slot.changeSequence {
		return wire.Digest{}, 0, false
	}
	slot.isReferenced = true
	return slot.digest, slot.changeSequence, true
}

// addDigest offers an entry from the state at sequence.
func (c *digestCache) addDigest(key string, sequence uint64, digest wire.Digest, changeSequence uint64) {
	if len(key) > maxDigestKeyBytes || sequence < c.firstSequence {
		return
	}
	slot := c.getSlot(key)
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.isReferenced {
		slot.isReferenced = false
	} else if sequence >= slot.invalidationSequence {
		slot.keyLength, slot.digest, slot.changeSequence = uint8(copy(slot.key[:], key)), digest, changeSequence
	}
}

// invalidateKey precedes the publication of the block at sequence, which may change key.
func (c *digestCache) invalidateKey(key string, sequence uint64) {
	slot := c.getSlot(key)
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.invalidationSequence = sequence; slot.hasKey(key) {
		slot.keyLength, slot.isReferenced = 0, false
	}
}

// findCachedDigest answers a get of the current version if the reader has access and the key is cached.
func (q *queryEvaluator) findCachedDigest(cache *digestCache, key string) (digest wire.Digest, isCached bool) {
	digest, changeSequence, isCached := cache.findDigest(key, q.view.Sequence)
	if !isCached || q.isRevoked(q.reader) {
		return digest, false
	}
	if _, access := q.authorizeReader(operation.ParseKey, key, permissionRead); access.code != wire.Code_CODE_OK {
		return digest, false
	}
	q.observeChange(changeSequence)
	return digest, true
}
