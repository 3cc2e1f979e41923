package mvcc

import (
	"bytes"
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
	copyKeyNs       = 200
	readRecordNs    = 2000
	hashRecordNs    = 1000 // And one nanosecond per byte.
)

const (
	oldValueBufferBytes = 16 << 10
	// minMovedBytes is the length from which writing a value again costs more CPU time than finding its origin.
	minMovedBytes = 256
)

// PendingCheckpoint is a version that is frozen but not yet durable.
type PendingCheckpoint struct {
	Sequence uint64
	// Pause, if set, is called by Persist after about every 250 microseconds of work, so that the caller can
	// leave the core to requests. isBehind reports that a third of the changes for the next checkpoint exist.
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

	builder := checkpointBuilder{previous: previous, changes: p.changes, targetChunkBytes: d.targetChunkBytes, pause: p.pause, findMove: d.FindMove, origins: map[*byte]*Origin{}}
	if err := builder.applyChanges(); err != nil {
		return nil, fmt.Errorf("digest checkpoint %d: %w", p.Sequence, err)
	}
	table := newChunkTable(p.Sequence, builder.chunks)
	if err := d.store.ApplyWrites(slices.Concat(table.buildMetadataWrites(previous.table.chunks), builder.writes)); err != nil {
		return nil, fmt.Errorf("write checkpoint %d: %w", p.Sequence, err)
	}
	if err := d.discardObsoleteChunks(p.Sequence); err != nil {
		return nil, err
	}
	storeSnapshot, err := d.store.OpenSnapshot()
	if err != nil {
		return nil, err
	}
	durable := newBase(storeSnapshot, table)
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

func (p *PendingCheckpoint) pause() {
	if p.Pause != nil {
		p.database.mutex.RLock()
		isBehind := len(p.database.current.overlays) > 2 || p.database.current.limit > p.changes.lastPosition/3
		p.database.mutex.RUnlock()
		p.Pause(isBehind)
	}
}

// checkpointBuilder derives a checkpoint's chunks and data writes from its predecessor.
type checkpointBuilder struct {
	previous         *base
	changes          *overlay
	targetChunkBytes uint64
	// pause is called whenever workNs reaches pauseIntervalNs.
	pause  func()
	workNs int

	findMove MoveFinder
	// origins holds the moved values, by the address of their first byte in changes.
	origins map[*byte]*Origin

	chunks []*chunk
	// writes holds the changes that have an effect, in key order.
	writes         []Write
	oldValueBuffer []byte
	// splitBudget is how many more bytes this checkpoint may rehash in splits that could wait. Evenly
	// spread writes fill all chunks at once, and one checkpoint must not rehash the whole state.
	splitBudget int64
}

// getSplitBytes returns the size above which a chunk splits as the budget allows.
func (b *checkpointBuilder) getSplitBytes() uint64 { return b.targetChunkBytes * 3 / 2 }

// getMaxChunkBytes returns the size above which a chunk splits at once.
func (b *checkpointBuilder) getMaxChunkBytes() uint64 { return b.targetChunkBytes * 4 }

func (b *checkpointBuilder) addWork(durationNs int) {
	if b.workNs += durationNs; b.workNs >= pauseIntervalNs {
		b.workNs = 0
		b.pause()
	}
}

func (b *checkpointBuilder) applyChanges() error {
	changes := b.sortChanges()
	b.writes, b.oldValueBuffer = changes[:0], make([]byte, 0, oldValueBufferBytes)
	for index, entry := range b.previous.table.chunks {
		end, changeCount := b.previous.table.getEnd(index), 0
		for changeCount < len(changes) && isBelowEnd(changes[changeCount].Key[1:], end) {
			changeCount++
		}
		if err := b.updateChunk(entry, end, changes[:changeCount]); err != nil {
			return err
		}
		changes = changes[changeCount:]
	}
	return nil
}

// sortChanges copies the keys next to each other, which spares the sort most cache misses.
func (b *checkpointBuilder) sortChanges() []Write {
	changes, keys := make([]Write, 0, b.changes.keyCount), make([]byte, 0, b.changes.keyCount+b.changes.keyByteCount)
	b.changes.visitChanges(func(key, value []byte) {
		start := len(keys)
		keys = append(append(keys, dataPrefix), key...)
		changes = append(changes, Write{Key: slices.Clip(keys[start:]), Value: value})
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
	for _, change := range changes {
		key := change.Key[1:]
		oldValue, err := b.previous.appendValue(b.oldValueBuffer, hashKey(key), key)
		if err != nil {
			return err
		}
		b.addWork(readRecordNs)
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

// recordMove takes a replaced record under its Store key.
func (b *checkpointBuilder) recordMove(storeKey, oldValue []byte) {
	if b.findMove == nil || len(oldValue) < minMovedBytes {
		return
	}
	targetKey, start, end := b.findMove(storeKey[1:], oldValue)
	if targetKey == nil || end-start < minMovedBytes {
		return
	}
	if value, _ := b.changes.findChange(hashKey(targetKey), targetKey, unlimited); bytes.Equal(value, oldValue[start:end]) {
		b.origins[&value[0]] = &Origin{Key: storeKey, Offset: start}
	}
}

// splitChunk hashes the byteCount bytes of records in [start, end) into chunks of similar size. A
// resulting chunk exceeds getSplitBytes only if it is a single record. If totalSum, the sum of the records, is
// not nil, the last chunk's sum follows by subtraction and its records are not read.
func (b *checkpointBuilder) splitChunk(start, end []byte, writes []Write, byteCount uint64, totalSum *latticeSum) error {
	pieceBytes := byteCount / (byteCount/b.targetChunkBytes + 1)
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
		if byteCount := last.byteCount + entry.byteCount; last.byteCount == 0 || entry.byteCount == 0 || byteCount <= b.targetChunkBytes/2 {
			sum := *last.sum
			sum.addSum(entry.sum)
			b.chunks[len(b.chunks)-1] = &chunk{start: last.start, byteCount: byteCount, sum: &sum, digest: sum.computeDigest()}
			return
		}
	}
	b.chunks = append(b.chunks, entry)
}
