package mvcc

import (
	"errors"
	"fmt"
	"maps"
	"sync"

	"github.com/rivenmoor/heptad/internal/wire"
)

// ErrRestoreEnded reports the use of a Restore after Finish, Abort or a later BeginRestore.
var ErrRestoreEnded = errors.New("restore has ended")

// stagingArea tracks the verified chunks that the store has staged. They outlive their Restore so
// that the next one, usually of a newer checkpoint, fetches only what differs.
type stagingArea struct {
	mutex sync.Mutex
	// sums maps the IDs of staged chunks to their lattice sums.
	sums map[wire.Digest]*latticeSum
	// sequence is that of the most recent restore.
	sequence uint64
	active   *Restore
}

// Restore assembles a peer's snapshot beside the current state, which stays usable until Finish.
// It is safe for concurrent use.
type Restore struct {
	// Sequence is the snapshot's sequence number.
	Sequence uint64
	database *Database
	table    *chunkTable
	ids      []wire.Digest
	// local pins the checkpoint that supplies the chunks that need no transfer.
	local        *Snapshot
	localIndexes map[wire.Digest]int
}

// BeginRestore starts to restore the snapshot with the given digest, and ends any earlier restore.
func (d *Database) BeginRestore(digest wire.Digest, manifest []byte) (*Restore, error) {
	if wire.ComputeDigest(domainManifest, manifest) != digest {
		return nil, fmt.Errorf("%w: manifest does not match digest %s", ErrInvalidSnapshot, digest)
	}
	table, err := parseManifest(manifest)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidSnapshot, err)
	}
	d.staging.mutex.Lock()
	defer d.staging.mutex.Unlock()
	d.staging.endRestore()
	if err := d.discardChunksExcept(table.indexChunksByID()); err != nil {
		return nil, err
	}
	d.mutex.RLock()
	local := newSnapshot(d.current.base)
	d.mutex.RUnlock()
	restore := &Restore{Sequence: table.sequence, database: d, table: table, local: local, localIndexes: local.base.table.indexChunksByID()}
	for _, damaged := range d.ListDamagedChunks() {
		maps.DeleteFunc(restore.localIndexes, func(_ wire.Digest, index int) bool {
			return damaged.overlapsChunk(local.base.table, index)
		})
	}
	for index, entry := range table.chunks {
		id := table.computeChunkID(index)
		restore.ids = append(restore.ids, id)
		entry.sum = d.staging.sums[id]
		if localIndex, isLocal := restore.localIndexes[id]; isLocal {
			entry.sum = local.base.table.chunks[localIndex].sum
		}
	}
	if d.staging.sums == nil {
		d.staging.sums = map[wire.Digest]*latticeSum{}
	}
	d.staging.active, d.staging.sequence = restore, table.sequence
	return restore, nil
}

func (s *stagingArea) endRestore() {
	if s.active != nil {
		s.active.local.Release()
		s.active = nil
	}
}

func (d *Database) discardChunksExcept(retained map[wire.Digest]int) error {
	for id := range d.staging.sums {
		if _, isRetained := retained[id]; !isRetained {
			delete(d.staging.sums, id)
			if err := d.store.DiscardRange(id); err != nil {
				return fmt.Errorf("discard staged chunk: %w", err)
			}
		}
	}
	return nil
}

// discardObsoleteChunks frees the chunks of an aborted restore once the log has overtaken it.
func (d *Database) discardObsoleteChunks(durableSequence uint64) error {
	if !d.staging.mutex.TryLock() {
		return nil // A restore is in progress.
	}
	defer d.staging.mutex.Unlock()
	if d.staging.active != nil || durableSequence < d.staging.sequence {
		return nil
	}
	return d.discardChunksExcept(nil)
}

// GetMissingChunks returns, in ascending order, the indexes that AddChunk must still receive.
func (r *Restore) GetMissingChunks() []int {
	r.database.staging.mutex.Lock()
	defer r.database.staging.mutex.Unlock()
	var indexes []int
	for index, entry := range r.table.chunks {
		if entry.sum == nil {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// GetChunkBytes returns the size of the chunk at index.
func (r *Restore) GetChunkBytes(index int) int { return int(r.table.chunks[index].byteCount) }

// AddChunk verifies and stages one chunk, and retains data. ErrInvalidSnapshot means that index or
// data is wrong and nothing has changed. Any other error but ErrRestoreEnded is a disk failure.
func (r *Restore) AddChunk(index int, data []byte) error {
	if index < 0 || index >= len(r.table.chunks) {
		return fmt.Errorf("%w: chunk index %d is outside [0, %d)", ErrInvalidSnapshot, index, len(r.table.chunks))
	}
	entry := r.table.chunks[index]
	records, sum, err := decodeChunk(data, entry, r.table.getEnd(index))
	if err != nil {
		return err
	}
	r.database.staging.mutex.Lock()
	defer r.database.staging.mutex.Unlock()
	if r.database.staging.active != r {
		return ErrRestoreEnded
	}
	if entry.sum != nil {
		return nil
	}
	return r.stageChunk(index, records, sum)
}

func (r *Restore) stageChunk(index int, records []Write, sum *latticeSum) error {
	entry := r.table.chunks[index]
	content := Range{Start: encodeKey(dataPrefix, entry.start), End: encodeDataEnd(r.table.getEnd(index)), Records: records}
	content.Summarize = r.database.newSummarizer(nil)
	if err := r.database.store.StageRange(r.ids[index], content); err != nil {
		return fmt.Errorf("stage chunk %d: %w", index, err)
	}
	entry.sum, r.database.staging.sums[r.ids[index]] = sum, sum
	return nil
}

// stageLocalChunk copies a chunk that later checkpoints have overwritten since BeginRestore.
func (r *Restore) stageLocalChunk(index int) error {
	data, err := r.local.ReadChunk(r.localIndexes[r.ids[index]])
	if err != nil {
		return err
	}
	records, sum, err := decodeChunk(data, r.table.chunks[index], r.table.getEnd(index))
	if err != nil {
		return fmt.Errorf("%w: local chunk %d does not match its digest", ErrCorrupt, index)
	}
	return r.stageChunk(index, records, sum)
}

// Abort ends the restore. Its chunks stay staged for the next one. Further calls do nothing.
func (r *Restore) Abort() {
	staging := &r.database.staging
	staging.mutex.Lock()
	defer staging.mutex.Unlock()
	if staging.active == r {
		staging.endRestore()
	}
}

// Finish replaces the state atomically and durably. It discards the version history and any pending
// checkpoint; open views and snapshots stay valid. It belongs to the writer goroutine.
func (r *Restore) Finish() (*Snapshot, error) {
	d := r.database
	d.persistMutex.Lock()
	defer d.persistMutex.Unlock()
	d.staging.mutex.Lock()
	defer d.staging.mutex.Unlock()
	if d.staging.active != r {
		return nil, ErrRestoreEnded
	}
	ids, err := r.stageRemainingRanges()
	if err != nil {
		return nil, err
	}
	if err := d.store.InstallRanges(ids); err != nil {
		return nil, fmt.Errorf("install snapshot %d: %w", r.Sequence, err)
	}
	clear(d.staging.sums)
	d.staging.endRestore()
	storeSnapshot, err := d.store.OpenSnapshot()
	if err != nil {
		return nil, err
	}
	durable := d.newBase(storeSnapshot, r.table)
	snapshot := newSnapshot(durable)
	d.resetToBase(durable)
	return snapshot, nil
}

// stageRemainingRanges returns the IDs of all ranges in which the store differs from the snapshot.
func (r *Restore) stageRemainingRanges() ([]wire.Digest, error) {
	d := r.database
	d.mutex.RLock()
	stored := d.current.base.table
	d.mutex.RUnlock()
	storedIndexes := stored.indexChunksByID()
	ids := []wire.Digest{r.table.digest}
	for index, id := range r.ids {
		if r.table.chunks[index].sum == nil {
			return nil, fmt.Errorf("chunk %d of snapshot %d is missing", index, r.Sequence)
		}
		if d.staging.sums[id] == nil {
			if _, isStored := storedIndexes[id]; isStored {
				continue
			}
			if err := r.stageLocalChunk(index); err != nil {
				return nil, err
			}
		}
		ids = append(ids, id)
	}
	metadata := Range{Start: []byte{manifestPrefix}, End: []byte{sumPrefix + 1}, Records: r.table.buildMetadataWrites(nil)}
	return ids, d.store.StageRange(r.table.digest, metadata)
}
