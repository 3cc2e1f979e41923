package state

import (
	"crypto/sha256"
	"hash/maphash"
	"math"
	"sync"
	"unsafe"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxInlineKeyBytes makes a slot two cache lines long. A slot holds the SHA-256 of a longer key.
	maxInlineKeyBytes = 70
	hashedKeyLength   = math.MaxUint8
	// The cache doubles with the state, to 128 MiB, and each growth empties it. It takes a quarter to a half of the size
	// of the state's chunks, so its allocation never stalls a replica whose heap is small.
	minDigestSlotCount  = 1 << 11
	maxDigestSlotCount  = 1 << 20
	digestSlotsPerChunk = 1 << 11
)

// digestCache holds the result digests of successful gets of current versions, which do not depend on the
// reader. Most replicas answer a read with the digest alone, and a hit spares them the index, the record and its hash.
//
// Execution invalidates a key's slot before it publishes a block that changes the key, and a slot accepts
// no entry from a state before its last invalidation. An entry therefore holds for every state from the key's
// last change through the newest one that was published with this cache.
type digestCache struct {
	// slots has no pointer, and a lookup touches one of them.
	slots []digestSlot
	// firstSequence is the state with which the cache was first published.
	firstSequence uint64
}

// keyDigest is the part of a get's answer that depends on the key.
type keyDigest struct {
	digest         wire.Digest
	changeSequence uint64
}

type digestSlot struct {
	mutex                sync.Mutex
	invalidationSequence uint64
	keyDigest
	// isReferenced gives an entry that was read again a second chance, so that a key that is read once
	// does not evict a busy one.
	isReferenced bool
	key          slotKey
}

// slotKey is a key, or its hash, padded with zeros. The zero value matches no key.
type slotKey struct {
	// length is 1 more than the key's, or hashedKeyLength.
	length uint8
	bytes  [maxInlineKeyBytes]byte
}

func (k *slotKey) setKey(key string) {
	if len(key) <= maxInlineKeyBytes {
		k.length = uint8(1 + copy(k.bytes[:], key))
		return
	}
	hash := sha256.Sum256(unsafe.Slice(unsafe.StringData(key), len(key))) // A conversion would allocate.
	k.length = hashedKeyLength
	copy(k.bytes[:], hash[:])
}

// mayEqual compares a short key, and only the length class of a long one.
func (k *slotKey) mayEqual(key string) bool {
	if len(key) > maxInlineKeyBytes {
		return k.length == hashedKeyLength
	}
	return int(k.length) == 1+len(key) && string(k.bytes[:len(key)]) == key
}

// equals hashes a long key only if k is a hash.
func (k *slotKey) equals(key string) bool {
	if mayEqual := k.mayEqual(key); !mayEqual || len(key) <= maxInlineKeyBytes {
		return mayEqual
	}
	var hashed slotKey
	hashed.setKey(key)
	return *k == hashed
}

// growDigestCache returns previous, which may be nil, unless the state needs a larger cache.
func growDigestCache(previous *digestCache, database *mvcc.Database, sequence uint64) *digestCache {
	slotCount := minDigestSlotCount
	for neededCount := min(database.GetChunkCount()*digestSlotsPerChunk, maxDigestSlotCount); slotCount < neededCount; {
		slotCount *= 2
	}
	if previous != nil && len(previous.slots) >= slotCount {
		return previous
	}
	return &digestCache{slots: make([]digestSlot, slotCount), firstSequence: sequence}
}

func (c *digestCache) getSlot(key string) *digestSlot {
	return c.getSlotByHash(maphash.String(hashSeed, key))
}

func (c *digestCache) getSlotByHash(keyHash uint64) *digestSlot {
	return &c.slots[keyHash&uint64(len(c.slots)-1)]
}

// findDigest returns the entry of key for the state at sequence.
func (c *digestCache) findDigest(key string, sequence uint64) (entry keyDigest, isCached bool) {
	slot := c.getSlot(key)
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	// A state before firstSequence may have other rules.
	if sequence < slot.changeSequence || sequence < c.firstSequence || !slot.key.equals(key) {
		return keyDigest{}, false
	}
	slot.isReferenced = true
	return slot.keyDigest, true
}

// mayHaveDigest is a hint for a prefetch.
func (c *digestCache) mayHaveDigest(key string) bool {
	slot := c.getSlot(key)
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	return slot.key.mayEqual(key)
}

// addDigest offers an entry from the state at sequence. key must be valid.
func (c *digestCache) addDigest(key string, sequence uint64, entry keyDigest) {
	if sequence < c.firstSequence {
		return
	}
	slot := c.getSlot(key)
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.isReferenced {
		slot.isReferenced = false
	} else if sequence >= slot.invalidationSequence {
		slot.keyDigest, slot.key = entry, slotKey{}
		slot.key.setKey(key)
	}
}

// invalidateKey precedes the publication of the block at sequence, which may change key.
func (c *digestCache) invalidateKey(key string, sequence uint64) {
	var changed slotKey
	slot := c.getSlot(key)
	changed.setKey(key)
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	slot.invalidationSequence = sequence
	if slot.key == changed {
		slot.key.length, slot.isReferenced = 0, false
	}
}

// lookUpDigest answers a get of the current version if the reader has access and the key is cached or summarized.
func (q *queryEvaluator) lookUpDigest(key string, digest *wire.Digest) (isAnswered bool) {
	entry, isCached := q.latest.digests.findDigest(key, q.view.Sequence)
	if !isCached {
		if _, err := operation.ParseKey(key); err != nil {
			return false
		}
		if entry, isCached = q.findSummarizedDigest(key); !isCached {
			return false
		}
		q.latest.digests.addDigest(key, q.view.Sequence, entry)
	}
	if q.isRevoked(q.reader) {
		return false
	}
	if _, access := q.authorizeReader(splitValidKey, key, permissionRead); access.code != wire.Code_CODE_OK {
		return false
	}
	q.observeChange(entry.changeSequence)
	*digest = entry.digest
	return true
}

// splitValidKey is the nameParser for a key that operation.ParseKey has accepted.
func splitValidKey(key string) (operation.Key, error) { return operation.SplitPath(key), nil }
