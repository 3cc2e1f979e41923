package storage

import (
	"bytes"
	"sync/atomic"

	"github.com/rivenmoor/heptad/internal/state/layered"
	"github.com/rivenmoor/heptad/internal/storage/keyindex"
)

// storeVersion is the store's content after one commit. All snapshots of that commit share it.
type storeVersion struct {
	store *Store
	index keyindex.Tree
	// files holds the value files that index refers to. They stay while snapshotCount is positive.
	files         map[uint64]*valueFile
	snapshotCount atomic.Int64
}

// OpenSnapshot implements layered.Store.
func (s *Store) OpenSnapshot() (layered.StoreSnapshot, error) {
	if s.isClosed.Load() {
		return nil, ErrClosed
	}
	s.versionMutex.Lock()
	defer s.versionMutex.Unlock()
	s.current.snapshotCount.Add(1)
	return s.current, nil
}

// Release leaves the removal of files to the next commit, because its caller may be a reader.
func (v *storeVersion) Release() { v.snapshotCount.Add(-1) }

// readValue returns the value of reference. It is immutable if it is inline, and otherwise in buffer's
// spare capacity or in new memory.
func (v *storeVersion) readValue(buffer, reference []byte) ([]byte, error) {
	location, isInFile := decodeLocation(reference)
	if !isInFile {
		return reference[1:], nil
	}
	v.store.readMutex.RLock()
	defer v.store.readMutex.RUnlock()
	if v.store.isClosed.Load() {
		return nil, ErrClosed
	}
	value, err := v.files[location.fileNumber].readValue(buffer, location)
	return value, v.store.recordIfCorrupt(err)
}

func (v *storeVersion) Get(key []byte) ([]byte, error) { return v.AppendValue(nil, key) }

func (v *storeVersion) AppendValue(buffer, key []byte) ([]byte, error) {
	if v.store.isClosed.Load() {
		return nil, ErrClosed
	}
	if reference := v.index.Get(key); reference != nil {
		return v.readValue(buffer, reference)
	}
	return nil, nil
}

func (v *storeVersion) Scan(start, end []byte, visit func(key, value []byte) bool) (err error) {
	if v.store.isClosed.Load() {
		return ErrClosed
	}
	v.index.Scan(start, end, func(key, reference []byte) bool {
		var value []byte
		value, err = v.readValue(nil, reference)
		return err == nil && visit(bytes.Clone(key), value)
	})
	return err
}
