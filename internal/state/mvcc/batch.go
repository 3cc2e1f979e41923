package mvcc

import (
	"fmt"
	"slices"
)

// Batch collects the writes of one commit. It implements Reader and sees its own writes. A batch
// that is never committed has no effect and needs no cleanup.
type Batch struct {
	database *Database
	// version borrows the newest history entry's reference to its base.
	version   version
	active    *overlay
	byteCount int
}

// Begin starts a batch on the newest version. It invalidates any earlier batch.
func (d *Database) Begin() *Batch {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	batch := &Batch{database: d, version: d.getNewestEntry().version, active: d.current.overlays[0]}
	if batch.version.overlays[0] != batch.active { // Freeze has started a new overlay.
		batch.version.overlays = slices.Concat([]*overlay{batch.active}, batch.version.overlays)
	}
	batch.version.limit = unlimited
	batch.active.rollBack(0)
	return batch
}

// Get implements Reader.
func (b *Batch) Get(key []byte) ([]byte, error) { return b.version.Get(key) }

// AppendValue implements Reader.
func (b *Batch) AppendValue(buffer, key []byte) ([]byte, error) {
	return b.version.AppendValue(buffer, key)
}

// Scan implements Reader. visit may write to the batch; the scan does not see those writes.
func (b *Batch) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	scanned := b.version
	scanned.limit = b.active.takeLimit()
	return scanned.Scan(start, end, visit)
}

// Set stores a copy of value under a copy of key. An empty or nil value is stored as empty.
func (b *Batch) Set(key, value []byte) { copy(b.Reserve(key, len(value)), value) }

// Reserve is Set without the copy: the caller fills the returned value before it uses the batch again.
func (b *Batch) Reserve(key []byte, valueLength int) (value []byte) {
	return b.addWrite(key, valueLength, false)
}

// ReserveAbsent is Reserve for a key that must be absent. The checkpoint then looks for no old value, and ignores the
// key if it is deleted again. That can postpone a split, so all replicas must use this method for the same writes.
func (b *Batch) ReserveAbsent(key []byte, valueLength int) (value []byte) {
	return b.addWrite(key, valueLength, true)
}

func (b *Batch) addWrite(key []byte, valueLength int, isAbsent bool) (value []byte) {
	b.byteCount += entryHeaderBytes + len(key) + max(valueLength, 0)
	return b.active.addWrite(key, valueLength, isAbsent)
}

// Delete removes key, if it is present.
func (b *Batch) Delete(key []byte) { b.Reserve(key, deletionLength) }

// GetByteCount returns the memory that the batch's writes occupy until a checkpoint, including those
// that were superseded or rolled back. It depends on the writes alone.
func (b *Batch) GetByteCount() int { return b.byteCount }

// Savepoint identifies the writes that a batch had at one time.
type Savepoint int

// GetSavepoint returns the argument of RollBack.
func (b *Batch) GetSavepoint() Savepoint { return Savepoint(len(b.active.undoLog)) }

// RollBack undoes the writes that followed savepoint.
func (b *Batch) RollBack(savepoint Savepoint) { b.active.rollBack(int(savepoint)) }

// Commit publishes the batch as the version of sequence, at log time timeNs. sequence must exceed
// the newest version's, except for a genesis commit at 0. The batch must not be used afterwards.
func (b *Batch) Commit(sequence uint64, timeNs int64) {
	d := b.database
	d.mutex.Lock()
	if newest := d.getNewestEntry().sequence; sequence <= newest && newest != 0 {
		d.mutex.Unlock()
		panic(fmt.Sprintf("commit is out of order: sequence=%d newest=%d", sequence, newest))
	}
	d.current.limit, b.active.undoLog = b.active.takeLimit(), b.active.undoLog[:0]
	d.current.base.retain()
	d.history = append(d.history, historyEntry{version: d.current, sequence: sequence, timeNs: timeNs, byteCount: b.byteCount})
	d.historyBytes += b.byteCount
	expired := d.trimHistory(timeNs)
	d.removeExpiredPins(timeNs)
	d.mutex.Unlock()
	releaseEntries(expired)
	*b = Batch{}
}
