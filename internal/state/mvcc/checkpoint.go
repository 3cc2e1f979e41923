package mvcc

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
)

// defaultTargetChunkBytes determines the chunk boundaries and thus the state digest, so it is part
// of the format version.
const defaultTargetChunkBytes = 1 << 20

// These estimates of CPU time only determine when a checkpoint pauses.
const (
	pauseIntervalNs = 250_000
	sortKeyNs       = 80
	copyKeyNs       = 200
	readRecordNs    = 2000
	hashRecordNs    = 1000 // And one nanosecond per byte.
)

const (
	oldValueBufferBytes = 16 << 10
	// A batch of minBatchBytes is still in the CPU cache, with its index entries, when the store receives it.
	minBatchBytes = 128 << 10
	// minMovedBytes is the length from which writing a value again costs more CPU time than finding its origin.
	minMovedBytes = 256
)

// PendingCheckpoint is a version that is frozen but not yet durable.
type PendingCheckpoint struct {
	Sequence uint64
	// Pause, if set, is called by Persist after about every 250 microseconds of work, so that the caller can
	// leave the core to requests. isBehind reports that a sleep could make execution wait.
	Pause    func(isBehind bool)
	database *Database
	changes  *overlay
}

// Freeze makes the newest version a checkpoint, in constant time. Replicas have equal digests only
// if they freeze at the same sequence numbers. No batch may be open.
func (d *Database) Freeze() *PendingCheckpoint {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.current.overlays[0].rollBack(0)
	pending := &PendingCheckpoint{Sequence: d.getNewestEntry().sequence, database: d, changes: d.current.overlays[0]}
	d.current.overlays, d.current.limit = slices.Concat([]*overlay{newOverlay(pending.changes.keyCount)}, d.current.overlays), 0
	return pending
}

// Persist computes the digest and writes the checkpoint atomically and durably. Checkpoints are
// persisted in the order of Freeze. After a failure the call may be repeated.
func (p *PendingCheckpoint) Persist() (*Snapshot, error) {
	d := p.database
	d.persistMutex.Lock()
	defer d.persistMutex.Unlock()
	d.mutex.RLock()
	previous, isNext := d.current.base, d.current.overlays[len(d.current.overlays)-1] == p.changes
	d.mutex.RUnlock()
	if !isNext {
		return nil, fmt.Errorf("checkpoint is not the oldest pending one: sequence=%d", p.Sequence)
	}

	builder := &checkpointBuilder{pending: p, previous: previous, origins: map[*byte]*Origin{}}
	if err := d.store.ApplyCommit(Commit{Batches: builder.yieldBatches, IsBehind: builder.isBehind}); err != nil {
		return nil, fmt.Errorf("write checkpoint %d: %w", p.Sequence, err)
	}
	if err := d.discardObsoleteChunks(p.Sequence); err != nil {
		return nil, err
	}
	storeSnapshot, err := d.store.OpenSnapshot()
	if err != nil {
		return nil, err
	}
	durable := newBase(storeSnapshot, builder.table)
	durable.lastChanges.Store(p.changes)
	snapshot := newSnapshot(durable)
	d.mutex.Lock()
	d.current.overlays, d.current.base = slices.Clone(d.current.overlays[:len(d.current.overlays)-1]), durable
	d.mutex.Unlock()
	previous.lastChanges.Store(nil)
	previous.release()
	p.changes = nil
	return snapshot, nil
}

// checkpointBuilder derives a checkpoint's chunks and writes from its predecessor.
type checkpointBuilder struct {
	pending  *PendingCheckpoint
	previous *base
	// workNs is the work since the last pause, and progress the processed fraction of the changes.
	workNs   int
	progress float64

	// origins holds the moved values, by the address of their first byte in changes.
	origins map[*byte]*Origin

	chunks []*chunk
	table  *chunkTable
	// writes holds the next batch: the changes that have an effect, in key order.
	writes         []Write
	oldValueBuffer []byte
	prefetcher     Prefetcher
	// splitBudget is how many more bytes this checkpoint may rehash in splits that could wait. Evenly
	// spread writes fill all chunks at once, and one checkpoint must not rehash the whole state.
	splitBudget int64
}

// getSplitBytes returns the size above which a chunk splits as the budget allows.
func (b *checkpointBuilder) getSplitBytes() uint64 {
	return b.pending.database.targetChunkBytes * 3 / 2
}

// getMaxChunkBytes returns the size above which a chunk splits at once.
func (b *checkpointBuilder) getMaxChunkBytes() uint64 { return b.pending.database.targetChunkBytes * 4 }

// isBehind reports that at this pace the checkpoint would not be computed when half of the changes for the next
// exist. Execution stops if it is not durable when all of them do.
func (b *checkpointBuilder) isBehind() bool {
	d := b.pending.database
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return len(d.current.overlays) > 2 || 2*float64(d.current.limit) > b.progress*float64(b.pending.changes.lastPosition)
}

func (b *checkpointBuilder) addWork(durationNs int) {
	if b.workNs += durationNs; b.workNs >= pauseIntervalNs && b.pending.Pause != nil {
		b.workNs = 0
		b.pending.Pause(b.isBehind())
	}
}

// yieldBatches implements Commit.Batches, and sets b.table.
func (b *checkpointBuilder) yieldBatches(yield func([]Write, error) bool) {
	changes := b.sortChanges()
	totalCount, chunks := len(changes), b.previous.table.chunks
	b.writes, b.oldValueBuffer = changes[:0], make([]byte, 0, oldValueBufferBytes)
	batchBytes := 0
	for index, entry := range chunks {
		end := b.previous.table.getEnd(index)
		changeCount := sort.Search(len(changes), func(index int) bool { return !isBelowEnd(changes[index].Key[1:], end) })
		for _, change := range changes[:changeCount] {
			batchBytes += len(change.Key) + len(change.Value)
		}
		if err := b.updateChunk(entry, end, changes[:changeCount]); err != nil {
			yield(nil, err)
			return
		}
		changes = changes[changeCount:]
		b.progress = 1 - float64(len(changes))/float64(max(1, totalCount))
		if len(b.writes) > 0 && (batchBytes >= minBatchBytes || index == len(chunks)-1) {
			if !yield(b.writes, nil) {
				return
			}
			b.writes, batchBytes = b.writes[len(b.writes):], 0
		}
	}
	b.table = newChunkTable(b.pending.Sequence, b.chunks)
	yield(b.table.buildMetadataWrites(chunks), nil)
}

// sortChanges copies the keys next to each other, which spares the sort most cache misses.
func (b *checkpointBuilder) sortChanges() []Write {
	changes, keys := make([]Write, 0, b.pending.changes.keyCount), make([]byte, 0, b.pending.changes.keyCount+b.pending.changes.keyByteCount)
	b.pending.changes.visitChanges(func(change entry) {
		key, value := change.getKey(), change.getValue()
		if value == nil && change.isInserted() {
			return
		}
		start := len(keys)
		keys = append(append(keys, dataPrefix), key...)
		changes = append(changes, Write{Key: slices.Clip(keys[start:]), Value: value, isInserted: change.isInserted()})
		b.splitBudget += 2 * int64(computeRecordBytes(key, value))
		b.addWork(copyKeyNs)
	})
	return sortWrites(changes, b.addWork)
}

// updateChunk appends the chunks that succeed entry, whose range ends at end, after changes.
func (b *checkpointBuilder) updateChunk(entry *chunk, end []byte, changes []Write) error {
	if len(changes) == 0 && b.previous.table.manifest != nil {
		b.appendChunk(entry)
		return nil
	}
	var addedByteCount uint64
	for _, change := range changes {
		addedByteCount += computeRecordBytes(change.Key[1:], change.Value)
	}
	isSplitCertain := addedByteCount > b.getMaxChunkBytes() // The split hashes every record.
	sum, byteCount, firstWrite := *entry.sum, entry.byteCount+addedByteCount, len(b.writes)
	for index, change := range changes {
		if index%MaxPrefetchCount == 0 {
			b.prefetcher.prefetchChanges(b.previous, changes[index:])
		}
		key := change.Key[1:]
		oldValue, err := b.readOldValue(change)
		if err != nil {
			return err
		}
		byteCount -= computeRecordBytes(key, oldValue)
		if (oldValue == nil) == (change.Value == nil) && bytes.Equal(oldValue, change.Value) {
			continue
		}
		if len(change.Value) >= minMovedBytes {
			change.Origin = b.origins[&change.Value[0]]
		}
		b.writes = append(b.writes, change)
		b.recordMove(change.Key, oldValue)
		if oldValue != nil && !isSplitCertain {
			sum.removeRecord(key, oldValue)
			b.addWork(hashRecordNs + len(oldValue))
		}
		if change.Value != nil && !isSplitCertain {
			sum.addRecord(key, change.Value)
			b.addWork(hashRecordNs + len(change.Value))
		}
	}
	if byteCount > b.getMaxChunkBytes() || (byteCount > b.getSplitBytes() && b.splitBudget > 0) {
		b.splitBudget -= int64(entry.byteCount)
		if isSplitCertain {
			return b.splitChunk(entry.start, end, b.writes[firstWrite:], byteCount, nil)
		}
		return b.splitChunk(entry.start, end, b.writes[firstWrite:], byteCount, &sum)
	}
	b.appendChunk(&chunk{start: entry.start, byteCount: byteCount, sum: &sum, digest: sum.computeDigest()})
	b.addWork(latticeBytes)
	return nil
}

// readOldValue returns a value that is valid until the next call.
func (b *checkpointBuilder) readOldValue(change Write) ([]byte, error) {
	if change.isInserted {
		return nil, nil
	}
	b.addWork(readRecordNs)
	return b.previous.appendValue(b.oldValueBuffer, hashKey(change.Key[1:]), change.Key[1:])
}

// recordMove takes a replaced record under its Store key.
func (b *checkpointBuilder) recordMove(storeKey, oldValue []byte) {
	if b.pending.database.FindMove == nil || len(oldValue) < minMovedBytes {
		return
	}
	targetKey, start, end := b.pending.database.FindMove(storeKey[1:], oldValue)
	if targetKey == nil || end-start < minMovedBytes {
		return
	}
	if value, _ := b.pending.changes.findChange(hashKey(targetKey), targetKey, unlimited); bytes.Equal(value, oldValue[start:end]) {
		b.origins[&value[0]] = &Origin{Key: storeKey, Offset: start}
	}
}

// splitChunk hashes the byteCount bytes of records in [start, end) into chunks of similar size. A
// resulting chunk exceeds getSplitBytes only if it is a single record. If totalSum, the sum of the records, is
// not nil, the last chunk's sum follows by subtraction and its records are not read.
func (b *checkpointBuilder) splitChunk(start, end []byte, writes []Write, byteCount uint64, totalSum *latticeSum) error {
	pieceBytes := byteCount / (byteCount/b.pending.database.targetChunkBytes + 1)
	piece := &chunk{start: start, sum: new(latticeSum)}
	finishPiece := func() {
		piece.digest = piece.sum.computeDigest()
		b.appendChunk(piece)
	}
	err := b.previous.scanWithChanges(&writeIterator{writes}, start, end, func(key, value []byte) bool {
		recordBytes := computeRecordBytes(key, value)
		if piece.byteCount > pieceBytes || (piece.byteCount > 0 && piece.byteCount+recordBytes > b.getSplitBytes()) {
			if byteCount -= piece.byteCount; totalSum != nil {
				totalSum.subtractSum(piece.sum)
			}
			finishPiece()
			piece = &chunk{start: bytes.Clone(key), sum: new(latticeSum)}
			if totalSum != nil && byteCount <= pieceBytes {
				piece.sum, piece.byteCount = totalSum, byteCount
				return false
			}
		}
		piece.sum.addRecord(key, value)
		piece.byteCount += recordBytes
		b.addWork(readRecordNs + hashRecordNs + len(value))
		return true
	})
	finishPiece()
	return err
}

// writeIterator is a changeIterator over writes to the store.
type writeIterator struct{ writes []Write }

func (i *writeIterator) getChange() (key, value []byte, isValid bool) {
	if len(i.writes) == 0 {
		return nil, nil, false
	}
	return i.writes[0].Key[1:], i.writes[0].Value, true
}

func (i *writeIterator) advance() { i.writes = i.writes[1:] }

// appendChunk merges entry into its predecessor if either is empty or both are small.
func (b *checkpointBuilder) appendChunk(entry *chunk) {
	if len(b.chunks) > 0 {
		last := b.chunks[len(b.chunks)-1]
		if byteCount := last.byteCount + entry.byteCount; last.byteCount == 0 || entry.byteCount == 0 || byteCount <= b.pending.database.targetChunkBytes/2 {
			sum := *last.sum
			sum.addSum(entry.sum)
			b.chunks[len(b.chunks)-1] = &chunk{start: last.start, byteCount: byteCount, sum: &sum, digest: sum.computeDigest()}
			return
		}
	}
	b.chunks = append(b.chunks, entry)
}
