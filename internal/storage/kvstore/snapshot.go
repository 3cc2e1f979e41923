package kvstore

import (
	"sync/atomic"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/storage/kvstore/keyindex"
)

// storeVersion is the store's content after one commit. All snapshots of that commit share it.
type storeVersion struct {
	store *Store
	index keyindex.Tree
	// files holds the value files that index refers to. They stay while snapshotCount is positive.
	files         map[uint64]*valueFile
	snapshotCount atomic.Int64
	// The index files from firstIndexNumber through lastIndexNumber hold index. They stay for as long.
	firstIndexNumber, lastIndexNumber uint64
}

func (v *storeVersion) hasIndexFile(number uint64) bool {
	return v.firstIndexNumber <= number && number <= v.lastIndexNumber
}

func (v *storeVersion) GetVersionNumber() uint64 { return v.lastIndexNumber }

// OpenSnapshot implements mvcc.Store.
func (s *Store) OpenSnapshot() (mvcc.StoreSnapshot, error) {
	if s.isClosed.Load() {
		return nil, diskfile.ErrClosed
	}
	s.versionMutex.Lock()
	defer s.versionMutex.Unlock()
	s.current.snapshotCount.Add(1)
	return s.current, nil
}

// Release leaves the removal of files to the next commit, because its caller may be a reader.
func (v *storeVersion) Release() { v.snapshotCount.Add(-1) }

// runRead runs read, which reads value files, unless the store is closed.
func (s *Store) runRead(read func() error) error {
	s.readMutex.RLock()
	defer s.readMutex.RUnlock()
	if s.isClosed.Load() {
		return diskfile.ErrClosed
	}
	return read()
}

func (v *storeVersion) Get(key []byte) ([]byte, error) { return v.AppendValue(nil, key) }

func (v *storeVersion) AppendValue(buffer, key []byte) ([]byte, error) {
	return v.findValue(buffer, key, (*valueFile).readValue)
}

func (v *storeVersion) AppendCachedValue(buffer, key []byte) ([]byte, error) {
	return v.findValue(buffer, key, (*valueFile).readCachedValue)
}

type valueReader func(file *valueFile, buffer []byte, location valueLocation) ([]byte, error)

func (v *storeVersion) findValue(buffer, key []byte, readValue valueReader) (value []byte, err error) {
	if v.store.isClosed.Load() {
		return nil, diskfile.ErrClosed
	}
	reference := v.index.Get(key)
	if reference == nil {
		return nil, nil
	}
	location, isInFile := decodeLocation(reference)
	if !isInFile {
		return reference[1:], nil
	}
	err = v.store.runRead(func() (err error) {
		value, err = readValue(v.files[location.fileNumber], buffer, location)
		return err
	})
	return value, attributeDamage(key, err)
}

func (v *storeVersion) PrefetchIndex(keys [][]byte) { v.index.Prefetch(keys) }

func (v *storeVersion) Prefetch(keys [][]byte) {
	v.index.Prefetch(keys)
	if len(keys) > 1 {
		_ = v.store.runRead(func() error { // The reads report a closed store.
			v.prefetchValues(keys)
			return nil
		})
	}
}
