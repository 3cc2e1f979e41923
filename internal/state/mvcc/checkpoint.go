package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

// defaultTargetChunkBytes determines the chunk boundaries and thus the state digest, so it is part
// of the format version.
const defaultTargetChunkBytes = 1 << 20

// These estimates of CPU time only determine when a checkpoint pauses.
const (
	pauseIntervalNs = 250_000
	sortKeyNs       = 80
	findChunkNs     = 150
	copyKeyNs       = 100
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

// errCommitEnded reports that the store takes no further batch, and has its own error.
var errCommitEnded = errors.New("the commit has ended")

// PendingCheckpoint is a version that is frozen but not yet durable.
type PendingCheckpoint struct {
	Sequence uint64
	// Pause, if set, is called by Persist after about every 250 microseconds of work, so that the caller can
	// leave the core to requests. isBehind reports that a sleep could make execution wait.
	Pause func(isBehind bool)
	// IsUrgent sets Commit.IsUrgent and DefersRelocations, and disables Pause. It does not affect the digest.
	IsUrgent bool
	// isQueued reports that the previous checkpoint was not durable at the Freeze. At that pace execution would soon
	// wait, so this one is urgent too. It defers no relocation, because a lasting load would then delay erasure.
	isQueued bool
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
	pending.isQueued = len(d.current.overlays) > 1
	d.current.overlays, d.current.limit = slices.Concat([]*overlay{newOverlay(pending.changes.keyCount)}, d.current.overlays), 0
	return pending
}

func (p *PendingCheckpoint) isUnpaced() bool { return p.IsUrgent || p.isQueued }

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
	commit := Commit{
		Batches: builder.yieldBatches, IsUrgent: p.isUnpaced(), DefersRelocations: p.IsUrgent,
		IsBehind: builder.isBehind, AddWork: builder.addWork, Summarize: d.newSummarizer(p.changes),
	}
	if err := d.store.ApplyCommit(commit); err != nil {
		return nil, fmt.Errorf("write checkpoint %d: %w", p.Sequence, err)
	}
	if err := d.discardObsoleteChunks(p.Sequence); err != nil {
		return nil, err
	}
	storeSnapshot, err := d.store.OpenSnapshot()
	if err != nil {
		return nil, err
	}
	durable := d.newBase(storeSnapshot, builder.table)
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
	// workNs is the work since the last pause.
	workNs                      int
	changeCount, processedCount int

	// origins holds the moved values, by the address of their first byte in changes.
	origins map[*byte]*Origin

	chunks []*chunk
	table  *chunkTable
	// batch holds changes that have an effect, in key order.
	batch      []Write
	batchBytes int
	yield      func([]Write, error) bool

	sorter         writeSorter
	freeKeyMemory  []byte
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
	const startShare = 0.05 // Partitioning the changes counts as no progress.
	d, progress := b.pending.database, float64(b.processedCount)/float64(max(1, b.changeCount))
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return len(d.current.overlays) > 2 || float64(d.current.limit) > (startShare+progress/2)*float64(b.pending.changes.lastPosition)
}

func (b *checkpointBuilder) addWork(durationNs int) {
	if b.workNs += durationNs; b.workNs >= pauseIntervalNs && b.pending.Pause != nil && !b.pending.isUnpaced() {
		b.workNs = 0
		b.pending.Pause(b.isBehind())
	}
}

// yieldBatches implements Commit.Batches, and sets b.table.
func (b *checkpointBuilder) yieldBatches(yield func([]Write, error) bool) {
	b.yield, b.oldValueBuffer = yield, make([]byte, 0, oldValueBufferBytes)
	switch err := b.updateChunks(); {
	case err == nil:
		b.table = newChunkTable(b.pending.Sequence, b.chunks)
		yield(b.table.buildMetadataWrites(b.previous.table.chunks), nil)
	case !errors.Is(err, errCommitEnded):
		yield(nil, err)
	}
}

func (b *checkpointBuilder) updateChunks() error {
	table := b.previous.table
	for index, positions := range b.partitionChanges() {
		if err := b.updateChunk(table.chunks[index], table.getEnd(index), b.sortChanges(positions)); err != nil {
			return err
		}
	}
	return b.flushBatch()
}

func (b *checkpointBuilder) addToBatch(write Write) error {
	if b.batch, b.batchBytes = append(b.batch, write), b.batchBytes+len(write.Key)+len(write.Value); b.batchBytes < minBatchBytes {
		return nil
	}
	return b.flushBatch()
}

func (b *checkpointBuilder) flushBatch() error {
	if len(b.batch) > 0 && !b.yield(b.batch, nil) {
		return errCommitEnded
	}
	b.batch, b.batchBytes = b.batch[:0], 0
	return nil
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
	sum, byteCount, writes := *entry.sum, entry.byteCount+addedByteCount, changes[:0]
	for index, change := range changes {
		if index%MaxPrefetchCount == 0 {
			b.prefetcher.prefetchChanges(b.previous, changes[index:])
		}
		key := change.Key[1:]
		b.processedCount++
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
		writes = append(writes, change)
		b.recordMove(change.Key, oldValue)
		if oldValue != nil && !isSplitCertain {
			sum.removeRecord(key, oldValue)
			b.addWork(hashRecordNs + len(oldValue))
		}
		if change.Value != nil && !isSplitCertain {
			sum.addRecord(key, change.Value)
			b.addWork(hashRecordNs + len(change.Value))
		}
		if err := b.addToBatch(change); err != nil {
			return err
		}
	}
	if byteCount > b.getMaxChunkBytes() || (byteCount > b.getSplitBytes() && b.splitBudget > 0) {
		b.splitBudget -= int64(entry.byteCount)
		if isSplitCertain {
			return b.splitChunk(entry.start, end, writes, byteCount, nil)
		}
		return b.splitChunk(entry.start, end, writes, byteCount, &sum)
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
	return b.previous.appendValue(b.oldValueBuffer, hashKey(change.Key[1:]), change.Key[1:], false)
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
	err := b.previous.scanWithChanges(StoreSnapshot.ScanBorrowed, &writeIterator{writes}, start, end, func(key, value []byte) bool {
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
