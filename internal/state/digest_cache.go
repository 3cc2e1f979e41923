package state

import (
	"hash/maphash"
	"sync"
	"sync/atomic"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxDigestKeyBytes makes an entry three cache lines long. Longer keys are not cached.
	maxDigestKeyBytes = 151
	// The cache grows with the state, to 108 MiB. Growth empties it, so it takes few and early steps.
	minDigestSlotCount = 1 << 11
	maxDigestSlotCount = 1 << 19

	digestGroupEntryCount = 256
)

// digestCache holds the result digests of successful gets of current versions, which do not depend on the
// reader. Most replicas answer a read with the digest alone, and a hit spares them the record and its hash.
//
// Execution invalidates a key's slot before it publishes a block that changes the key, and a slot accepts
// no entry from a state before its last invalidation. An entry therefore holds for every state from the key's
// last change through the newest one that was published with this cache.
type digestCache struct {
	slots []digestSlot
	// Entries are allocated as slots need them, because faulting all their memory in at once would stall the replica.
	entryGroups    []atomic.Pointer[[digestGroupEntryCount]digestEntry]
	usedEntryCount atomic.Uint32
	// firstSequence is the state with which the cache was first published.
	firstSequence uint64
}

// digestSlot guards its entry with its mutex.
type digestSlot struct {
	mutex                sync.Mutex
	invalidationSequence uint64
	// entryNumber is 0 until the slot has an entry, and then that entry's index plus 1.
	entryNumber uint32
	// keyTag is part of the hash of the entry's key, or 0 if the entry is invalid.
	keyTag uint16
	// isReferenced gives an entry that was read again a second chance, so that a key that is read once
	// does not evict a busy one.
	isReferenced bool
}

type digestEntry struct {
	changeSequence uint64
	digest         wire.Digest
	keyLength      uint8
	key            [maxDigestKeyBytes]byte
}

// growDigestCache returns previous, which may be nil, unless the state needs a larger cache.
func growDigestCache(previous *digestCache, database *mvcc.Database, sequence uint64) *digestCache {
	slotCount := minDigestSlotCount
	for chunkCount := database.GetChunkCount(); chunkCount > 1 && slotCount < maxDigestSlotCount; chunkCount /= 2 {
		slotCount *= 4
	}
	if previous != nil && len(previous.slots) >= slotCount {
		return previous
	}
	return &digestCache{
		slots: make([]digestSlot, slotCount), firstSequence: sequence,
		entryGroups: make([]atomic.Pointer[[digestGroupEntryCount]digestEntry], slotCount/digestGroupEntryCount),
	}
}

// getEntry requires the slot's mutex. It allocates the entry at its first use.
func (c *digestCache) getEntry(slot *digestSlot) *digestEntry {
	if slot.entryNumber == 0 {
		slot.entryNumber = c.usedEntryCount.Add(1)
	}
	index := slot.entryNumber - 1
	group := &c.entryGroups[index/digestGroupEntryCount]
	if group.Load() == nil {
		group.CompareAndSwap(nil, new([digestGroupEntryCount]digestEntry))
	}
	return &group.Load()[index%digestGroupEntryCount]
}

func (c *digestCache) getSlot(keyHash uint64) (slot *digestSlot, keyTag uint16) {
	return &c.slots[keyHash&uint64(len(c.slots)-1)], uint16(keyHash>>48) | 1
}

// findDigest returns the entry of key for the state at sequence.
func (c *digestCache) findDigest(key string, sequence uint64) (digest wire.Digest, changeSequence uint64, isCached bool) {
	slot, keyTag := c.getSlot(maphash.String(hashSeed, key))
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.keyTag != keyTag || sequence < c.firstSequence { // An earlier state may have other rules.
		return wire.Digest{}, 0, false
	}
	entry := c.getEntry(slot)
	if string(entry.key[:entry.keyLength]) != key || sequence < entry.changeSequence {
		return wire.Digest{}, 0, false
	}
	slot.isReferenced = true
	return entry.digest, entry.changeSequence, true
}

// addDigest offers an entry from the state at sequence.
func (c *digestCache) addDigest(key string, sequence uint64, digest wire.Digest, changeSequence uint64) {
	if len(key) > maxDigestKeyBytes || sequence < c.firstSequence {
		return
	}
	slot, keyTag := c.getSlot(maphash.String(hashSeed, key))
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.isReferenced {
		slot.isReferenced = false
	} else if sequence >= slot.invalidationSequence {
		entry := c.getEntry(slot)
		slot.keyTag = keyTag
		entry.keyLength, entry.digest, entry.changeSequence = uint8(copy(entry.key[:], key)), digest, changeSequence
	}
}

// invalidateKey precedes the publication of the block at sequence, which may change key.
func (c *digestCache) invalidateKey(key string, sequence uint64) {
	slot, keyTag := c.getSlot(maphash.String(hashSeed, key))
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.invalidationSequence = sequence; slot.keyTag == keyTag {
		slot.keyTag, slot.isReferenced = 0, false
	}
}

// findCachedDigest answers a get of the current version if the reader has access and the key is cached or summarized.
func (q *queryEvaluator) findCachedDigest(cache *digestCache, key string) (digest wire.Digest, isCached bool) {
	digest, changeSequence, isCached := cache.findDigest(key, q.view.Sequence)
	if !isCached {
		digest, changeSequence, isCached = q.findSummarizedDigest(key)
		if isCached {
			cache.addDigest(key, q.view.Sequence, digest, changeSequence)
		}
	}
	if !isCached || q.isRevoked(q.reader) {
		return digest, false
	}
	if _, access := q.authorizeReader(operation.ParseKey, key, permissionRead); access.code != wire.Code_CODE_OK {
		return digest, false
	}
	q.observeChange(changeSequence)
	return digest, true
}
