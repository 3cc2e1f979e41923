package mvcc

import (
	"fmt"
	"sync/atomic"

	"github.com/rivenmoor/heptad/internal/wire"
)

// Snapshot pins a durable checkpoint (C2). It implements Reader until Release, and is safe for
// concurrent use.
type Snapshot struct {
	version
	Sequence uint64
	// Digest covers Sequence and every record.
	Digest     wire.Digest
	isReleased atomic.Bool
}

func newSnapshot(durable *base) *Snapshot {
	return &Snapshot{version: version{base: durable.retain()}, Sequence: durable.table.sequence, Digest: durable.table.digest}
}

// OpenDurableSnapshot returns the newest durable checkpoint, or nil if there is none.
func (d *Database) OpenDurableSnapshot() *Snapshot {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if d.current.base.table.manifest == nil {
		return nil
	}
	return newSnapshot(d.current.base)
}

// OpenEarlierSnapshot returns the checkpoint with digest that the previous process had pinned under versionNumber.
func (d *Database) OpenEarlierSnapshot(versionNumber uint64, digest wire.Digest) (*Snapshot, error) {
	stored, err := d.store.OpenEarlierSnapshot(versionNumber)
	if err != nil {
		return nil, err
	}
	table, err := loadChunkTable(stored)
	if err == nil && table.digest != digest {
		err = fmt.Errorf("store version %d has digest %s, expected %s", versionNumber, table.digest, digest)
	}
	if err != nil {
		stored.Release()
		return nil, err
	}
	durable := d.newBase(stored, table)
	defer durable.release()
	return newSnapshot(durable), nil
}

// ReleaseEarlierSnapshots ends the use of OpenEarlierSnapshot.
func (d *Database) ReleaseEarlierSnapshots() { d.store.ReleaseEarlierVersions() }

// GetVersionNumber returns the argument of Database.OpenEarlierSnapshot.
func (s *Snapshot) GetVersionNumber() uint64 { return s.base.snapshot.GetVersionNumber() }

// GetChunkCount returns the number of chunks, which is at least 1.
func (s *Snapshot) GetChunkCount() int { return len(s.base.table.chunks) }

// GetByteCount returns the length of all encoded chunks.
func (s *Snapshot) GetByteCount() (byteCount uint64) {
	for _, entry := range s.base.table.chunks {
		byteCount += entry.byteCount
	}
	return byteCount
}

// ReadManifest returns the immutable argument of Database.BeginRestore.
func (s *Snapshot) ReadManifest() []byte { return s.base.table.manifest }

// ReadChunk returns the argument of Restore.AddChunk. It is empty if the state has no records.
func (s *Snapshot) ReadChunk(index int) ([]byte, error) {
	table := s.base.table
	if index < 0 || index >= len(table.chunks) {
		return nil, fmt.Errorf("chunk index %d is outside [0, %d)", index, len(table.chunks))
	}
	entry := table.chunks[index]
	data := make([]byte, 0, entry.byteCount)
	if err := s.visitChunk(index, func(key, value []byte) { data = appendRecord(data, key, value) }); err != nil {
		return nil, err
	}
	if uint64(len(data)) != entry.byteCount {
		return nil, fmt.Errorf("%w: chunk %d has %d bytes, expected %d", ErrCorrupt, index, len(data), entry.byteCount)
	}
	return data, nil
}

// visitChunk visits the records of a chunk, each of which is valid only during its visit.
func (s *Snapshot) visitChunk(index int, visit func(key, value []byte)) error {
	start, end := s.base.table.chunks[index].start, s.base.table.getEnd(index)
	return s.base.scanWithChanges(StoreSnapshot.ScanBorrowed, &writeIterator{}, start, end, func(key, value []byte) bool {
		visit(key, value)
		return true
	})
}

// Release unpins the checkpoint. No read may be in progress. Further calls do nothing.
func (s *Snapshot) Release() {
	if !s.isReleased.Swap(true) {
		s.base.release()
	}
}

// Retain returns another pin of the same checkpoint, with its own Release. s must not be released yet.
func (s *Snapshot) Retain() *Snapshot { return newSnapshot(s.base) }
