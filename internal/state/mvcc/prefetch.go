package mvcc

import "github.com/rivenmoor/heptad/internal/base/cpucache"

// MaxPrefetchCount keys have about as much data as the first level of the CPU cache holds.
const MaxPrefetchCount = 32

// prefetchEntryBytes covers the header, key and value of a typical record.
const prefetchEntryBytes = 5 * cacheLineBytes

// Prefetcher loads what lookups will read into the CPU cache. A lookup is a chain of cache misses, but loops
// over many keys with no other work between the loads let the misses of different keys overlap. The zero value is
// ready for use by one goroutine.
type Prefetcher struct {
	// keys has the Store keys of the lookups that are not resolved yet, and hashes their hashes.
	keys      [][]byte
	hashes    []uint64
	keyMemory []byte
}

// AddKey queues the key that consists of table and name.
func (p *Prefetcher) AddKey(table byte, name []byte) {
	start := len(p.keyMemory)
	p.keyMemory = append(append(p.keyMemory, dataPrefix, table), name...)
	p.addStoreKey(p.keyMemory[start:])
}

func (p *Prefetcher) addStoreKey(key []byte) {
	p.keys, p.hashes = append(p.keys, key), append(p.hashes, hashKey(key[1:]))
}

// Prefetch prepares reads of the keys that p has queued, at most MaxPrefetchCount, and empties p.
func (b *Batch) Prefetch(p *Prefetcher) { p.prefetchKeys(b.version, StoreSnapshot.Prefetch) }

// PrefetchIndex is Batch.Prefetch without any system call, and so without the values that are in the store.
func (v *View) PrefetchIndex(p *Prefetcher) { p.prefetchKeys(v.version, StoreSnapshot.PrefetchIndex) }

func (p *Prefetcher) prefetchKeys(v version, prefetchStore func(StoreSnapshot, [][]byte)) {
	for _, changes := range v.overlays {
		p.prefetchOverlay(changes)
	}
	if changes := v.base.lastChanges.Load(); changes != nil {
		p.prefetchOverlay(changes)
	}
	prefetchStore(v.base.snapshot, p.keys)
	p.keys, p.hashes, p.keyMemory = p.keys[:0], p.hashes[:0], p.keyMemory[:0]
}

// prefetchOverlay removes the keys whose hash the overlay has.
func (p *Prefetcher) prefetchOverlay(o *overlay) {
	slots := *o.slots.Load()
	for _, keyHash := range p.hashes {
		cpucache.PrefetchValue(&slots[getFirstSlot(keyHash, len(slots))])
	}
	missingCount := 0
	for keyIndex, keyHash := range p.hashes {
		index := getFirstSlot(keyHash, len(slots))
		content := slots[index].Load()
		for ; content != 0 && content&hashMask != keyHash; content = slots[index].Load() {
			index = (index + 1) & (len(slots) - 1)
		}
		if content != 0 {
			prefetchStart(o.getEntry(position(content & positionMask)))
		} else {
			p.keys[missingCount], p.hashes[missingCount] = p.keys[keyIndex], keyHash
			missingCount++
		}
	}
	p.keys, p.hashes = p.keys[:missingCount], p.hashes[:missingCount]
}

// prefetchStart loads the first cache lines of data, which execution may be writing.
func prefetchStart(data []byte) { cpucache.PrefetchSlice(data[:min(len(data), prefetchEntryBytes)]) }

// prefetchChanges prepares the comparison of the leading changes with their values in previous.
func (p *Prefetcher) prefetchChanges(previous *base, changes []Write) {
	changes = changes[:min(len(changes), MaxPrefetchCount)]
	for _, change := range changes {
		prefetchStart(change.Key)
		prefetchStart(change.Value)
	}
	for _, change := range changes {
		if !change.isInserted {
			p.addStoreKey(change.Key)
		}
	}
	p.prefetchKeys(version{base: previous}, StoreSnapshot.Prefetch)
}
