package mvcc

import (
	"errors"
	"fmt"
	"slices"
	"sync"
)

// errDigestMismatch reports damage that no checksum locates, so only a restore can repair it.
var errDigestMismatch = fmt.Errorf("%w: the chunk does not match its digest", ErrCorrupt)

// DamagedChunk is a chunk of one checkpoint in which a read has failed. It is immutable.
type DamagedChunk struct {
	// Sequence is that of the checkpoint.
	Sequence uint64
	Index    int
	Cause    error
	base     *base
}

func (c *DamagedChunk) overlapsChunk(table *chunkTable, index int) bool {
	own := c.base.table
	return isBelowEnd(own.chunks[c.Index].start, table.getEnd(index)) &&
		isBelowEnd(table.chunks[index].start, own.getEnd(c.Index))
}

// damageList holds each damaged chunk once, in the order of detection, with a reference to its base.
type damageList struct {
	mutex  sync.Mutex
	chunks []*DamagedChunk
}

// recordDamage lists the chunk in which a read has failed with err. Every read of a record passes through here, so no
// caller has to report damage.
func (b *base) recordDamage(err error) {
	damage, isDamage := errors.AsType[*DamageError](err)
	if !isDamage {
		return
	}
	list, index := b.damage, b.table.findChunk(damage.Key[1:])
	list.mutex.Lock()
	defer list.mutex.Unlock()
	isSame := func(other *DamagedChunk) bool { return other.base == b && other.Index == index }
	if !slices.ContainsFunc(list.chunks, isSame) {
		added := &DamagedChunk{Sequence: b.table.sequence, Index: index, Cause: err, base: b.retain()}
		list.chunks = append(list.chunks, added)
	}
}

func (l *damageList) removeAll() { l.removeChunks(func(*DamagedChunk) bool { return true }) }

func (l *damageList) removeChunks(isSelected func(*DamagedChunk) bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.chunks = slices.DeleteFunc(l.chunks, func(damaged *DamagedChunk) bool {
		if !isSelected(damaged) {
			return false
		}
		damaged.base.release()
		return true
	})
}

// ListDamagedChunks returns the chunks that wait for a repair, in the order of detection.
func (d *Database) ListDamagedChunks() []*DamagedChunk {
	d.damage.mutex.Lock()
	defer d.damage.mutex.Unlock()
	return slices.Clone(d.damage.chunks)
}

// RemoveDamagedChunk removes a chunk from ListDamagedChunks, until a read of it fails again.
func (d *Database) RemoveDamagedChunk(damaged *DamagedChunk) {
	d.damage.removeChunks(func(other *DamagedChunk) bool { return other == damaged })
}

// GetChunkStart returns the lowest key that belongs to a chunk.
func (s *Snapshot) GetChunkStart(index int) []byte { return s.base.table.chunks[index].start }

// ScrubChunk verifies the chunk that holds key, and returns the start of the next one, or nil after the last. Damaged
// records are no error: they appear in ListDamagedChunks. It rewrites a damaged manifest or lattice sum from memory.
func (s *Snapshot) ScrubChunk(key []byte) (nextKey []byte, hasRewrittenMetadata bool, err error) {
	table := s.base.table
	index := table.findChunk(key)
	entry, end := table.chunks[index], table.getEnd(index)
	var sum latticeSum
	switch err := s.visitChunk(index, sum.addRecord); {
	case err == nil:
		if sum.computeDigest() != entry.digest {
			s.base.recordDamage(&DamageError{Key: encodeKey(dataPrefix, entry.start), Cause: errDigestMismatch})
		}
	case !isDamageError(err):
		return nil, false, err
	}
	metadata := []Write{{Key: encodeKey(sumPrefix, entry.start), Value: entry.sum[:]}}
	if index == 0 {
		metadata = slices.Insert(metadata, 0, Write{Key: []byte{manifestPrefix}, Value: table.manifest})
	}
	metadata = slices.DeleteFunc(metadata, func(record Write) bool {
		_, err := s.base.snapshot.Get(record.Key)
		return !isDamageError(err)
	})
	if len(metadata) == 0 {
		return end, false, nil
	}
	return end, true, s.base.snapshot.RepairValues(metadata)
}

func isDamageError(err error) bool {
	_, isDamage := errors.AsType[*DamageError](err)
	return isDamage
}
