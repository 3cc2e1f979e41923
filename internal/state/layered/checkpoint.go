package layered

import (
	"bytes"
	"fmt"
	"slices"
)

// defaultTargetChunkBytes determines the chunk boundaries and thus the state digest, so it is part
// of the format version.
const defaultTargetChunkBytes = 1 << 20

// PendingCheckpoint is a version that is frozen but not yet durable.
type PendingCheckpoint struct {
	Sequence uint64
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

	builder := checkpointBuilder{previous: previous, changes: p.changes, targetChunkBytes: d.targetChunkBytes}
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
	durable.cache.Load().inheritEntries(previous.cache.Swap(nil), builder.writes)
	snapshot := newSnapshot(durable)
	d.mutex.Lock()
	d.current.overlays, d.current.base = slices.Clone(d.current.overlays[:len(d.current.overlays)-1]), durable
	d.mutex.Unlock()
	previous.release()
	p.changes = nil
	return snapshot, nil
}

// checkpointBuilder derives a checkpoint's chunks and data writes from its predecessor.
type checkpointBuilder struct {
	previous         *base
	changes          *overlay
	targetChunkBytes uint64

	chunks []*chunk
	// writes holds the changes that have an effect, in key order, and oldValues what they replace.
	writes    []Write
	oldValues [][]byte
	// splitBudget is how many more bytes this checkpoint may rehash in splits that could wait. Evenly
	// spread writes fill all chunks at once, and one checkpoint must not rehash the whole state.
	splitBudget int64
}

// getSplitBytes returns the size above which a chunk splits as the budget allows.
func (b *checkpointBuilder) getSplitBytes() uint64 { return b.targetChunkBytes * 3 / 2 }

// getMaxChunkBytes returns the size above which a chunk splits at once.
func (b *checkpointBuilder) getMaxChunkBytes() uint64 { return b.targetChunkBytes * 4 }

func (b *checkpointBuilder) applyChanges() error {
	if err := b.collectWrites(); err != nil {
		return err
	}
	first := 0
	for index, entry := range b.previous.table.chunks {
		end, limit := b.previous.table.getEnd(index), first
		for limit < len(b.writes) && (end == nil || bytes.Compare(b.writes[limit].Key[1:], end) < 0) {
			limit++
		}
		if err := b.updateChunk(entry, end, b.writes[first:limit], b.oldValues[first:limit]); err != nil {
			return err
		}
		first = limit
	}
	return nil
}

func (b *checkpointBuilder) collectWrites() error {
	changes := make([]Write, 0, b.changes.keyCount)
	b.changes.visitChanges(func(key, value []byte) {
		changes = append(changes, Write{Key: encodeKey(dataPrefix, key), Value: value})
	})
	slices.SortFunc(changes, func(first, second Write) int { return bytes.Compare(first.Key, second.Key) })
	keys, values := make([][]byte, len(changes)), make([][]byte, len(changes))
	for index, change := range changes {
		keys[index], values[index] = change.Key, change.Value
	}
	oldValues, err := b.previous.snapshot.GetSorted(keys)
	if err != nil {
		return err
	}
	for index, value := range values {
		if oldValue := oldValues[index]; (oldValue == nil) != (value == nil) || !bytes.Equal(oldValue, value) {
			b.writes, b.oldValues = append(b.writes, Write{Key: keys[index], Value: value}), append(b.oldValues, oldValue)
			b.splitBudget += 2 * int64(computeRecordBytes(keys[index][1:], value))
		}
	}
	return nil
}

// updateChunk appends the chunks that succeed entry, whose range ends at end, after writes.
func (b *checkpointBuilder) updateChunk(entry *chunk, end []byte, writes []Write, oldValues [][]byte) error {
	if len(writes) == 0 && b.previous.table.manifest != nil {
		b.appendChunk(entry)
		return nil
	}
	byteCount := entry.byteCount
	for index, write := range writes {
		byteCount += computeRecordBytes(write.Key[1:], write.Value) - computeRecordBytes(write.Key[1:], oldValues[index])
	}
	if byteCount > b.getMaxChunkBytes() || (byteCount > b.getSplitBytes() && b.splitBudget > 0) {
		b.splitBudget -= int64(entry.byteCount)
		return b.splitChunk(entry.start, end, byteCount)
	}
	sum := *entry.sum
	for index, write := range writes {
		if oldValues[index] != nil {
			sum.removeRecord(write.Key[1:], oldValues[index])
		}
		if write.Value != nil {
			sum.addRecord(write.Key[1:], write.Value)
		}
	}
	b.appendChunk(&chunk{start: entry.start, byteCount: byteCount, sum: &sum, digest: sum.computeDigest()})
	return nil
}

// splitChunk hashes the byteCount bytes of records in [start, end) into chunks of similar size. A
// resulting chunk exceeds getSplitBytes only if it is a single record.
func (b *checkpointBuilder) splitChunk(start, end []byte, byteCount uint64) error {
	pieceBytes := byteCount / (byteCount/b.targetChunkBytes + 1)
	piece := &chunk{start: start, sum: new(latticeSum)}
	finishPiece := func() {
		piece.digest = piece.sum.computeDigest()
		b.appendChunk(piece)
	}
	err := version{overlays: []*overlay{b.changes}, limit: unlimited, base: b.previous}.Scan(start, end, func(key, value []byte) bool {
		recordBytes := computeRecordBytes(key, value)
		if piece.byteCount > pieceBytes || (piece.byteCount > 0 && piece.byteCount+recordBytes > b.getSplitBytes()) {
			finishPiece()
			piece = &chunk{start: bytes.Clone(key), sum: new(latticeSum)}
		}
		piece.sum.addRecord(key, value)
		piece.byteCount += recordBytes
		return true
	})
	finishPiece()
	return err
}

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
