package state

import (
	"hash/maphash"
	"sync"
)

const (
	boundedMapShardCount = 32
	// maxBoundedMapBytes holds about 250,000 identities or 80,000 small namespaces.
	maxBoundedMapBytes      = 128 << 20
	cacheEntryOverheadBytes = 160
)

// boundedMap is a cache that is safe for concurrent use. A shard that is full evicts all its entries.
type boundedMap[Key comparable, Value any] struct {
	shards [boundedMapShardCount]mapShard[Key, Value]
}

type mapShard[Key comparable, Value any] struct {
	mutex     sync.Mutex
	entries   map[Key]Value
	byteCount int
}

func (m *boundedMap[Key, Value]) getShard(key Key) *mapShard[Key, Value] {
	return &m.shards[maphash.Comparable(hashSeed, key)%boundedMapShardCount]
}

func (m *boundedMap[Key, Value]) getValue(key Key) (value Value, isPresent bool) {
	shard := m.getShard(key)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	value, isPresent = shard.entries[key]
	return value, isPresent
}

// setValue takes the memory that key and value retain. A replaced entry stays counted until the shard's eviction.
func (m *boundedMap[Key, Value]) setValue(key Key, value Value, byteCount int) {
	shard := m.getShard(key)
	byteCount += cacheEntryOverheadBytes
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.entries == nil || shard.byteCount+byteCount > maxBoundedMapBytes/boundedMapShardCount {
		shard.entries, shard.byteCount = map[Key]Value{}, 0
	}
	shard.entries[key] = value
	shard.byteCount += byteCount
}

// updateValue replaces the value of key, if it is present, with one that retains as much memory.
func (m *boundedMap[Key, Value]) updateValue(key Key, value Value) {
	shard := m.getShard(key)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if _, isPresent := shard.entries[key]; isPresent {
		shard.entries[key] = value
	}
}
