package layered

import (
	"bytes"
	"math/bits"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// The cache grows with the state, up to 256 MiB of keys and values in the worst case.
const (
	cacheSlotsPerChunk = 128
	maxCacheSlotCount  = 1 << 17
	maxCachedBytes     = 2 << 10
)

// readCache is a lock-free, direct-mapped cache of one base's records, absent keys included. A base
// never changes, so no entry can be stale. A nil cache holds nothing.
type readCache struct {
	slots []atomic.Pointer[cacheEntry]
}

type cacheEntry struct {
	key, value []byte
	// isReferenced gives an entry that was read again a second chance, so that a key that is read
	// once does not evict a busy one.
	isReferenced atomic.Bool
}

func newReadCache(chunkCount int) *readCache {
	slotCount := min(cacheSlotsPerChunk<<bits.Len(uint(chunkCount-1)), maxCacheSlotCount)
	return &readCache{slots: make([]atomic.Pointer[cacheEntry], slotCount)}
}

func (c *readCache) getSlot(key []byte) *atomic.Pointer[cacheEntry] {
	return &c.slots[xxhash.Sum64(key)&uint64(len(c.slots)-1)]
}

func (c *readCache) getValue(key []byte) (value []byte, isCached bool) {
	if c == nil {
		return nil, false
	}
	entry := c.getSlot(key).Load()
	if entry == nil || !bytes.Equal(entry.key, key) {
		return nil, false
	}
	if !entry.isReferenced.Load() {
		entry.isReferenced.Store(true)
	}
	return entry.value, true
}

// addValue may retain key and value.
func (c *readCache) addValue(key, value []byte) {
	if c == nil || len(key)+len(value) > maxCachedBytes {
		return
	}
	slot := c.getSlot(key)
	if entry := slot.Load(); entry == nil || !entry.isReferenced.Swap(false) {
		slot.Store(&cacheEntry{key: key, value: value})
	}
}

// inheritEntries fills a cache that is not yet shared from that of the preceding base, which differs
// by writes. Readers may still add to previous.
func (c *readCache) inheritEntries(previous *readCache, writes []Write) {
	if len(previous.slots) != len(c.slots) {
		return
	}
	for index := range c.slots {
		c.slots[index].Store(previous.slots[index].Load())
	}
	for _, write := range writes {
		key := write.Key[1:]
		if slot := c.getSlot(key); slot.Load() != nil && bytes.Equal(slot.Load().key, key) {
			slot.Store(nil)
			c.addValue(key, bytes.Clone(write.Value))
		}
	}
}
