package mvcc

import "slices"

const keyBlockBytes = 16 << 10

// partitionChanges returns the positions of the changes of each chunk. One chunk's changes stay in the CPU
// cache while they are sorted, hashed and written, which all of them together would not.
func (b *checkpointBuilder) partitionChanges() [][]position {
	table, changes := b.previous.table, b.pending.changes
	counts := make([]int, len(table.chunks))
	items := make([]uint64, 0, changes.keyCount) // A chunk index above a position.
	changes.visitChanges(func(at position, change entry) {
		if key, value := change.getKey(), change.getValue(); value != nil || !change.isInserted() {
			index := table.findChunk(key)
			items = append(items, uint64(index)<<positionBits|uint64(at))
			counts[index]++
			b.splitBudget += 2 * int64(computeRecordBytes(key, value))
			b.addWork(findChunkNs)
		}
	})
	b.changeCount = len(items)
	partitions, free := make([][]position, len(counts)), make([]position, len(items))
	for index, count := range counts {
		partitions[index], free = free[:0], free[count:]
	}
	for _, item := range items {
		partitions[item>>positionBits] = append(partitions[item>>positionBits], position(item&positionMask))
	}
	return partitions
}

// sortChanges returns a slice that is valid until the next call. Its keys stay valid.
func (b *checkpointBuilder) sortChanges(positions []position) []Write {
	source, changes := b.pending.changes, slices.Grow(b.sorter.writes[:0], len(positions))
	for group := range slices.Chunk(positions, MaxPrefetchCount) {
		source.prefetchKeys(group)
		for _, at := range group {
			change := source.getEntry(at)
			changes = append(changes, Write{Key: b.buildStoreKey(change.getKey()), Value: change.getValue(), isInserted: change.isInserted()})
		}
		b.addWork(len(group) * copyKeyNs)
	}
	return b.sorter.sortWrites(changes, b.addWork)
}

func (b *checkpointBuilder) buildStoreKey(key []byte) []byte {
	if len(b.freeKeyMemory) <= len(key) {
		b.freeKeyMemory = make([]byte, max(1+len(key), min(keyBlockBytes, b.changeCount*len(key))))
	}
	storeKey := append(append(b.freeKeyMemory[:0:1+len(key)], dataPrefix), key...)
	b.freeKeyMemory = b.freeKeyMemory[len(storeKey):]
	return storeKey
}
