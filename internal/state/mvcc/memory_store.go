package mvcc

import (
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"

	"github.com/rivenmoor/heptad/internal/wire"
)

// tree is a copy-on-write B-tree.
type tree = btree.Map[string, *memoryValue]

// treeDegree is low because every checkpoint copies one node per level and written key.
const treeDegree = 4

// MemoryStore is a Store for tests and the simulator. Every completed write counts as durable.
type MemoryStore struct {
	mutex      sync.Mutex
	records    *tree
	staged     map[wire.Digest]Range
	writeError error
	// damagedValues is immutable, and nil until a value is damaged.
	damagedValues atomic.Pointer[map[*memoryValue]bool]
	// OpenSnapshotCount counts the snapshots that are not released, for which a store on disk keeps files.
	OpenSnapshotCount atomic.Int64

	versionNumber uint64
	// openSnapshots holds the snapshots that are not released, and earlierVersions those of the store's origin in Clone.
	openSnapshots   map[*tree]uint64
	earlierVersions map[uint64]*tree
}

// NewMemoryStore returns an empty MemoryStore.
func NewMemoryStore() *MemoryStore {
	return newMemoryStore(btree.NewMap[string, *memoryValue](treeDegree))
}

func newMemoryStore(records *tree) *MemoryStore {
	return &MemoryStore{
		records: records, staged: map[wire.Digest]Range{},
		openSnapshots: map[*tree]uint64{}, earlierVersions: map[uint64]*tree{},
	}
}

// Clone returns an independent store with what would survive a crash now.
func (s *MemoryStore) Clone() *MemoryStore {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clone := newMemoryStore(s.records.Copy())
	clone.versionNumber = s.versionNumber
	maps.Copy(clone.earlierVersions, s.earlierVersions)
	for records, number := range s.openSnapshots {
		clone.earlierVersions[number] = records
	}
	clone.damagedValues.Store(s.damagedValues.Load())
	return clone
}

// SetWriteError makes every later write fail with err and change nothing, until err is nil again.
func (s *MemoryStore) SetWriteError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writeError = err
}

// OpenSnapshot implements Store.
func (s *MemoryStore) OpenSnapshot() (StoreSnapshot, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.addSnapshot(s.records, s.versionNumber), nil
}

func (s *MemoryStore) addSnapshot(records *tree, versionNumber uint64) memorySnapshot {
	snapshot := memorySnapshot{records: records.Copy(), store: s, versionNumber: versionNumber}
	s.OpenSnapshotCount.Add(1)
	s.openSnapshots[snapshot.records] = versionNumber
	return snapshot
}

// OpenEarlierSnapshot implements Store.
func (s *MemoryStore) OpenEarlierSnapshot(versionNumber uint64) (StoreSnapshot, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	records := s.earlierVersions[versionNumber]
	if records == nil {
		return nil, fmt.Errorf("store version %d is released", versionNumber)
	}
	return s.addSnapshot(records, versionNumber), nil
}

// CountEarlierVersions returns the number of versions that OpenEarlierSnapshot accepts.
func (s *MemoryStore) CountEarlierVersions() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.earlierVersions)
}

// ReleaseEarlierVersions implements Store.
func (s *MemoryStore) ReleaseEarlierVersions() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clear(s.earlierVersions)
}

// ApplyCommit implements Store.
func (s *MemoryStore) ApplyCommit(commit Commit) error {
	var writes []Write
	for batch, err := range commit.Batches {
		if err != nil {
			return err
		}
		writes = append(writes, batch...)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.writeError != nil {
		return s.writeError
	}
	s.applyWrites(writes, commit.Summarize)
	return nil
}

func (s *MemoryStore) applyWrites(writes []Write, summarize Summarizer) {
	s.versionNumber++
	for _, write := range writes {
		if write.Value == nil {
			s.records.Delete(string(write.Key))
			continue
		}
		stored := &memoryValue{content: write.Value}
		if summarize != nil {
			stored.summary = summarize(nil, write.Key, write.Value)
		}
		s.records.Set(string(write.Key), stored)
	}
}

// StageRange implements Store.
func (s *MemoryStore) StageRange(id wire.Digest, content Range) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.writeError != nil {
		return s.writeError
	}
	s.staged[id] = content
	return nil
}

// DiscardRange implements Store.
func (s *MemoryStore) DiscardRange(id wire.Digest) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.staged, id)
	return nil
}

// InstallRanges implements Store.
func (s *MemoryStore) InstallRanges(ids []wire.Digest) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.writeError != nil {
		return s.writeError
	}
	for _, id := range ids {
		if _, isStaged := s.staged[id]; !isStaged {
			return fmt.Errorf("range is not staged: id=%s", id)
		}
	}
	previous := s.records.Copy()
	for _, id := range ids {
		content := s.staged[id]
		ascendRange(previous, content.Start, content.End, func(key string, _ *memoryValue) bool {
			s.records.Delete(key)
			return true
		})
		s.applyWrites(content.Records, content.Summarize)
		delete(s.staged, id)
	}
	return nil
}

type memorySnapshot struct {
	records       *tree
	store         *MemoryStore
	versionNumber uint64
}

func (s memorySnapshot) Get(key []byte) ([]byte, error) {
	value, _ := s.records.Get(string(key))
	return s.store.readValue(key, value)
}

func (s memorySnapshot) AppendValue(_, key []byte) ([]byte, error) { return s.Get(key) }

// AppendCachedValue fails for a quarter of the long values, so that tests cover both outcomes.
func (s memorySnapshot) AppendCachedValue(_, key []byte) ([]byte, error) {
	value, err := s.Get(key)
	if len(value) > 64 && crc32.ChecksumIEEE(value)%4 == 0 {
		return nil, ErrNotCached
	}
	return value, err
}

func (s memorySnapshot) Scan(start, end []byte, visit func(key, value []byte) bool) (err error) {
	ascendRange(s.records, start, end, func(name string, stored *memoryValue) bool {
		var value []byte
		key := []byte(name)
		value, err = s.store.readValue(key, stored)
		return err == nil && visit(key, value)
	})
	return err
}

// ScanBorrowed overwrites each key and value after its visit, so that tests notice a visitor that retains them.
func (s memorySnapshot) ScanBorrowed(start, end []byte, visit func(key, value []byte) bool) error {
	return s.Scan(start, end, func(key, value []byte) bool {
		borrowed := slices.Clone(value)
		defer clear(key)
		defer clear(borrowed)
		return visit(key, borrowed)
	})
}

func (s memorySnapshot) ScanSummaries(start, end []byte, visit func(key, content []byte, isSummary bool) bool) (err error) {
	ascendRange(s.records, start, end, func(name string, stored *memoryValue) bool {
		key, content := []byte(name), stored.summary
		defer clear(key)
		if len(content) == 0 {
			content, err = s.store.readValue(key, stored)
		}
		return err == nil && visit(key, content, len(stored.summary) > 0)
	})
	return err
}

func (s memorySnapshot) FindSummary(key []byte) []byte {
	if stored, isPresent := s.records.Get(string(key)); isPresent {
		return stored.summary
	}
	return nil
}

func (s memorySnapshot) GetVersionNumber() uint64 { return s.versionNumber }

func (s memorySnapshot) Release() {
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	s.store.OpenSnapshotCount.Add(-1)
	delete(s.store.openSnapshots, s.records)
}

func ascendRange(records *tree, start, end []byte, visit func(key string, value *memoryValue) bool) {
	records.Ascend(string(start), func(key string, value *memoryValue) bool {
		return isBelowEnd(key, end) && visit(key, value)
	})
}

func (memorySnapshot) Prefetch([][]byte) {}

func (memorySnapshot) PrefetchIndex([][]byte) {}
