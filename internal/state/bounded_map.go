package state

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
)

const (
	boundedMapShardCount = 32
	// maxBoundedMapBytes holds about 250,000 identities or 80,000 small namespaces.
	maxBoundedMapBytes      = 128 << 20
	cacheEntryOverheadBytes = 160
	// slotsPerMapEntry keeps most lookups from following the pointer to another key's entry.
	slotsPerMapEntry = 4
	minMapSlotCount  = 16
)

// boundedMap is a cache that is safe for concurrent use. A shard that is full evicts all its entries. A lookup takes no
// lock, and its steps can be prefetched.
type boundedMap[Key comparable, Value any] struct {
	shards [boundedMapShardCount]mapShard[Key, Value]
}

type mapShard[Key comparable, Value any] struct {
	// slots is a hash table with linear probing. A lookup may still use one that has been replaced.
	slots atomic.Pointer[mapSlots[Key, Value]]
	// mutex serializes the changes.
	mutex                 sync.Mutex
	entryCount, byteCount int
}

type mapSlots[Key comparable, Value any] []atomic.Pointer[mapEntry[Key, Value]]

// mapEntry is immutable.
type mapEntry[Key comparable, Value any] struct {
	hash  uint64
	key   Key
	value Value
	// byteCount is the entry's part of mapShard.byteCount.
	byteCount int
}

func (s mapSlots[Key, Value]) getSlot(hash, distance uint64) *atomic.Pointer[mapEntry[Key, Value]] {
	return &s[(hash/boundedMapShardCount+distance)&uint64(len(s)-1)]
}

// findSlot returns the slot of key with its entry, or the empty slot that key would take.
func (s mapSlots[Key, Value]) findSlot(
	hash uint64, key Key,
) (*atomic.Pointer[mapEntry[Key, Value]], *mapEntry[Key, Value]) {
	for distance := uint64(0); ; distance++ {
		slot := s.getSlot(hash, distance)
		if entry := slot.Load(); entry == nil || (entry.hash == hash && entry.key == key) {
			return slot, entry
		}
	}
}

func (m *boundedMap[Key, Value]) getShard(key Key) (shard *mapShard[Key, Value], hash uint64) {
	hash = maphash.Comparable(hashSeed, key)
	return &m.shards[hash%boundedMapShardCount], hash
}

// findFirstSlot returns nil, or the slot that most likely has the entry of key. It does not read that slot.
func (m *boundedMap[Key, Value]) findFirstSlot(key Key) *atomic.Pointer[mapEntry[Key, Value]] {
	shard, hash := m.getShard(key)
	if slots := shard.slots.Load(); slots != nil {
		return slots.getSlot(hash, 0)
	}
	return nil
}

func (m *boundedMap[Key, Value]) getValue(key Key) (value Value, isPresent bool) {
	shard, hash := m.getShard(key)
	if slots := shard.slots.Load(); slots != nil {
		if _, entry := slots.findSlot(hash, key); entry != nil {
			return entry.value, true
		}
	}
	return value, false
}

// setValue takes the memory that key and value retain. A replaced entry frees its part, because a revocation replaces
// thousands of scopes, and the eviction of all others would stall every loop (journal/data-keys/3080).
func (m *boundedMap[Key, Value]) setValue(key Key, value Value, byteCount int) {
	shard, hash := m.getShard(key)
	byteCount += cacheEntryOverheadBytes
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	slots := shard.slots.Load()
	if slots != nil {
		if _, replaced := slots.findSlot(hash, key); replaced != nil {
			shard.byteCount -= replaced.byteCount
		}
	}
	if slots == nil || shard.byteCount+byteCount > maxBoundedMapBytes/boundedMapShardCount {
		shard.entryCount, shard.byteCount = 0, 0
		shard.slots.Store(new(make(mapSlots[Key, Value], minMapSlotCount)))
	} else if shard.entryCount*slotsPerMapEntry >= len(*slots) {
		shard.slots.Store(new(slots.buildDoubled()))
	}
	slot, previous := shard.slots.Load().findSlot(hash, key)
	slot.Store(&mapEntry[Key, Value]{hash: hash, key: key, value: value, byteCount: byteCount})
	shard.byteCount += byteCount
	if previous == nil {
		shard.entryCount++
	}
}

func (s mapSlots[Key, Value]) buildDoubled() mapSlots[Key, Value] {
	doubled := make(mapSlots[Key, Value], 2*len(s))
	for index := range s {
		if entry := s[index].Load(); entry != nil {
			slot, _ := doubled.findSlot(entry.hash, entry.key)
			slot.Store(entry)
		}
	}
	return doubled
}

// updateValue replaces the value of key, if it is present, with one that retains as much memory. It retains no key.
func (m *boundedMap[Key, Value]) updateValue(key Key, value Value) {
	shard, hash := m.getShard(key)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if slots := shard.slots.Load(); slots != nil {
		if slot, entry := slots.findSlot(hash, key); entry != nil {
			slot.Store(&mapEntry[Key, Value]{hash: hash, key: entry.key, value: value, byteCount: entry.byteCount})
		}
	}
}
