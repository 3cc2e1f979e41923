package mvcc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

// observedStore counts snapshots and reads, and lets a test intercept writes.
type observedStore struct {
	*MemoryStore
	openSnapshotCount, readCount atomic.Int64
	beforeWrite                  func(writes []Write)
}

func (s *observedStore) OpenSnapshot() (StoreSnapshot, error) {
	snapshot, err := s.MemoryStore.OpenSnapshot()
	s.openSnapshotCount.Add(1)
	return &observedSnapshot{StoreSnapshot: snapshot, store: s}, err
}

func (s *observedStore) ApplyCommit(commit Commit) error {
	var writes []Write
	for batch, err := range commit.Batches {
		if err != nil {
			return err
		}
		writes = append(writes, batch...)
	}
	if s.beforeWrite != nil {
		s.beforeWrite(writes)
	}
	return s.MemoryStore.ApplyCommit(buildCommit(writes...))
}

func buildCommit(writes ...Write) Commit {
	return Commit{Batches: func(yield func([]Write, error) bool) { yield(writes, nil) }}
}

type observedSnapshot struct {
	StoreSnapshot
	store      *observedStore
	isReleased atomic.Bool
}

func (s *observedSnapshot) Get(key []byte) ([]byte, error) {
	s.store.readCount.Add(1)
	return s.StoreSnapshot.Get(key)
}

func (s *observedSnapshot) AppendValue(_, key []byte) ([]byte, error) { return s.Get(key) }

func (s *observedSnapshot) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	if s.isReleased.Load() {
		return errors.New("snapshot is released")
	}
	return s.StoreSnapshot.Scan(start, end, func(key, value []byte) bool {
		s.store.readCount.Add(1)
		return visit(key, value)
	})
}

func (s *observedSnapshot) Release() {
	s.isReleased.Store(true)
	s.store.openSnapshotCount.Add(-1)
}

func buildWrites(first, count int, value string) []Write {
	writes := make([]Write, count)
	for index := range writes {
		writes[index] = Write{Key: fmt.Appendf(nil, "key-%04d", first+index), Value: []byte(value)}
	}
	return writes
}

func commitCheckpoint(t require.TestingT, database *Database, writes []Write) *Snapshot {
	commitWrites(database, writes)
	return persistCheckpoint(t, database.Freeze())
}

func TestGenesisBecomesDurableWithFirstCheckpoint(t *testing.T) {
	store := NewMemoryStore()
	database := openDatabase(t, store)
	batch := database.Begin()
	batch.Set([]byte("genesis"), nil)
	batch.Commit(0, 0)
	snapshot := database.OpenDurableSnapshot()
	require.Nil(t, snapshot)
	requireContent(t, model{}, openDatabase(t, store.Clone()).Begin())
	commitCheckpoint(t, database, nil)
	requireContent(t, model{"genesis": {}}, openDatabase(t, store.Clone()).Begin())
	require.Panics(t, func() { database.Begin().Commit(1, 0) })
}

func TestBatchIsIsolatedAndMayWriteDuringScan(t *testing.T) {
	database := openDatabase(t, NewMemoryStore())
	commitCheckpoint(t, database, buildWrites(0, 50, "durable"))
	batch := database.Begin()
	for _, write := range buildWrites(25, 50, "new") {
		batch.Set(write.Key, write.Value)
	}
	visitCount := 0
	require.NoError(t, batch.Scan(nil, nil, func(key, _ []byte) bool {
		visitCount++
		batch.Delete(key)
		return true
	}))
	require.Equal(t, 75, visitCount)
	requireContent(t, model{}, batch)
	value, err := database.Begin().Get([]byte("key-0030"))
	require.NoError(t, err)
	require.Equal(t, "durable", string(value))
}

func TestHistoryIsBounded(t *testing.T) {
	for name, test := range map[string]struct {
		interval                               time.Duration
		commitCount, valueBytes, expectedCount int
	}{
		"time":          {interval: 100 * time.Millisecond, commitCount: 50, expectedCount: 22},
		"backward time": {interval: -time.Hour, commitCount: 50, expectedCount: 2},
		"count":         {commitCount: maxHistoryCount + 10, expectedCount: maxHistoryCount},
		"bytes":         {commitCount: 10, valueBytes: maxHistoryBytes / 8, expectedCount: 7},
	} {
		t.Run(name, func(t *testing.T) {
			database := openDatabase(t, NewMemoryStore())
			for sequence := 1; sequence <= test.commitCount; sequence++ {
				batch := database.Begin()
				batch.Set(nil, make([]byte, test.valueBytes))
				batch.Commit(uint64(sequence), int64(sequence)*int64(test.interval))
			}
			oldest := uint64(test.commitCount - test.expectedCount + 1)
			for sequence, expected := range map[uint64]error{
				oldest - 1: ErrHistoryUnavailable, oldest: nil, Latest: nil, uint64(test.commitCount + 1): ErrNotExecuted,
			} {
				_, err := database.Acquire(sequence)
				require.ErrorIs(t, err, expected, "sequence=%d", sequence)
			}
		})
	}
}

func TestPersistIsOrderedAndRepeatable(t *testing.T) {
	store := NewMemoryStore()
	database, reference := openDatabase(t, store), openDatabase(t, NewMemoryStore())
	commitWrites(database, buildWrites(0, 20, "a"))
	first := database.Freeze()
	commitWrites(database, nil)
	second := database.Freeze()
	_, err := second.Persist()
	require.ErrorContains(t, err, "not the oldest")

	failure := errors.New("injected")
	store.SetWriteError(failure)
	_, err = first.Persist()
	require.ErrorIs(t, err, failure)
	store.SetWriteError(nil)
	firstDigest := persistCheckpoint(t, first).Digest
	require.Equal(t, commitCheckpoint(t, reference, buildWrites(0, 20, "a")).Digest, firstDigest)
	require.NotEqual(t, firstDigest, persistCheckpoint(t, second).Digest, "the digest covers the sequence number")
	_, err = second.Persist()
	require.Error(t, err)
}

func TestCheckpointTouchesOnlyChangesAndMergesChunks(t *testing.T) {
	store := &observedStore{MemoryStore: NewMemoryStore()}
	database := openDatabase(t, store)
	writes := buildWrites(0, 1000, "a")
	snapshot := commitCheckpoint(t, database, writes)
	require.Greater(t, snapshot.GetChunkCount(), 100)
	for _, entry := range snapshot.base.table.chunks {
		require.LessOrEqual(t, entry.byteCount, uint64(testChunkBytes*3/2))
	}

	store.readCount.Store(0)
	store.beforeWrite = func(writes []Write) { require.Len(t, writes, 3, "manifest, lattice sum and record") }
	commitCheckpoint(t, database, buildWrites(500, 1, "b"))
	require.Zero(t, store.readCount.Load(), "the last checkpoint's changes supply the old value")
	commitCheckpoint(t, database, buildWrites(501, 1, "b"))
	require.EqualValues(t, 1, store.readCount.Load())

	store.beforeWrite = nil
	for index := range writes {
		writes[index].Value = nil
	}
	require.Equal(t, 1, commitCheckpoint(t, database, writes).GetChunkCount())
	require.Equal(t, 2, store.records.Len(), "manifest and one lattice sum")
}

func TestCheckpointReadsNoOldValueOfAbsentKey(t *testing.T) {
	store := &observedStore{MemoryStore: NewMemoryStore()}
	database, reference := openDatabase(t, store), openDatabase(t, NewMemoryStore())
	stored := []Write{{Key: []byte("old"), Value: []byte("1")}}
	commitCheckpoint(t, database, stored)
	commitCheckpoint(t, reference, stored)
	database = openDatabase(t, store)

	batch := database.Begin()
	batch.ReserveAbsent([]byte("new"), 0)
	batch.Set([]byte("new"), []byte("2"))
	batch.ReserveAbsent([]byte("transient"), 0)
	batch.Delete([]byte("transient"))
	batch.Delete([]byte("old"))
	batch.ReserveAbsent([]byte("old"), 0) // The store still has this key.
	batch.Delete([]byte("old"))
	batch.Commit(2, 0)
	store.readCount.Store(0)
	snapshot := persistCheckpoint(t, database.Freeze())
	require.EqualValues(t, 1, store.readCount.Load())
	requireContent(t, model{"new": []byte("2")}, snapshot)
	require.Equal(t, commitCheckpoint(t, reference, []Write{{Key: []byte("old")}, {Key: []byte("new"), Value: []byte("2")}}).Digest, snapshot.Digest)
}

func TestEvenGrowthSpreadsSplitsOverCheckpoints(t *testing.T) {
	const writeCount = 100
	store := &observedStore{MemoryStore: NewMemoryStore()}
	database := openDatabase(t, store)
	database.targetChunkBytes = 2048
	for checkpoint := range uint64(200) {
		var writes []Write
		for index := range uint64(writeCount) {
			key := binary.BigEndian.AppendUint64(nil, (checkpoint*writeCount+index)*0x9e3779b97f4a7c15)
			writes = append(writes, Write{Key: key, Value: key})
		}
		store.readCount.Store(0)
		for _, entry := range commitCheckpoint(t, database, writes).base.table.chunks {
			require.LessOrEqual(t, entry.byteCount, 4*database.targetChunkBytes)
		}
		require.Less(t, store.readCount.Load(), int64(10*writeCount))
	}
}

func TestOpenRejectsDamagedMetadata(t *testing.T) {
	store := NewMemoryStore()
	commitCheckpoint(t, openDatabase(t, store), buildWrites(0, 20, "a"))
	for _, test := range []struct {
		write    Write
		expected error
	}{
		{Write{Key: []byte{sumPrefix}}, ErrCorrupt},
		{Write{Key: []byte{sumPrefix}, Value: make([]byte, latticeBytes)}, ErrCorrupt},
		{Write{Key: []byte{manifestPrefix}, Value: []byte{0xff}}, ErrCorrupt},
		{Write{Key: []byte{manifestPrefix}, Value: wire.Encode(&wire.SnapshotManifest{FormatVersion: 2})}, wire.ErrFormatVersion},
	} {
		damaged := store.Clone()
		require.NoError(t, damaged.ApplyCommit(buildCommit(test.write)))
		_, err := Open(damaged)
		require.ErrorIs(t, err, test.expected)
	}
}

func TestReadsAndCommitsProceedDuringPersist(t *testing.T) {
	isWriting, mayWrite := make(chan struct{}), make(chan struct{})
	database := openDatabase(t, &observedStore{MemoryStore: NewMemoryStore(), beforeWrite: func([]Write) {
		close(isWriting)
		<-mayWrite
	}})
	commitWrites(database, buildWrites(0, 1, "frozen"))
	pending := database.Freeze()
	var group sync.WaitGroup
	group.Go(func() {
		_, err := pending.Persist()
		assert.NoError(t, err)
	})
	<-isWriting
	commitWrites(database, buildWrites(1, 1, "active"))
	view, err := database.Acquire(Latest)
	require.NoError(t, err)
	requireContent(t, model{"key-0000": []byte("frozen"), "key-0001": []byte("active")}, view)
	close(mayWrite)
	group.Wait()
}

// checkCounterView checks a view in which key k holds the last sequence number congruent to k.
func checkCounterView(t *testing.T, view *View, keyCount uint64) {
	for key := range min(view.Sequence, keyCount) {
		value, err := view.Get([]byte{byte((view.Sequence - key) % keyCount)})
		assert.NoError(t, err)
		assert.Equal(t, binary.BigEndian.AppendUint64(nil, view.Sequence-key), value)
	}
	assert.NoError(t, view.Scan(nil, nil, func(_, value []byte) bool {
		return assert.Less(t, view.Sequence-binary.BigEndian.Uint64(value), keyCount)
	}))
}

func TestConcurrentReadersSeeWholeVersionsAndLeakNoSnapshot(t *testing.T) {
	const keyCount, commitCount = 50, 3000
	store := &observedStore{MemoryStore: NewMemoryStore()}
	database := openDatabase(t, store)
	checkpoints := make(chan *PendingCheckpoint, 3)
	var group sync.WaitGroup
	group.Go(func() {
		for pending := range checkpoints {
			if snapshot, err := pending.Persist(); assert.NoError(t, err) {
				snapshot.Release()
				snapshot.Release()
			}
		}
	})
	for lag := range uint64(4) {
		group.Go(func() {
			for sequence := uint64(0); sequence < commitCount; sequence = database.GetSequence() {
				if view, err := database.Acquire(sequence - min(sequence, 5*lag)); err == nil {
					checkCounterView(t, view, keyCount)
					view.Release()
				}
			}
		})
	}
	for sequence := uint64(1); sequence <= commitCount; sequence++ {
		batch := database.Begin()
		batch.Set([]byte{byte(sequence % keyCount)}, binary.BigEndian.AppendUint64(nil, sequence))
		batch.Commit(sequence, int64(sequence)*int64(100*time.Millisecond))
		if sequence%7 == 0 {
			checkpoints <- database.Freeze()
		}
	}
	close(checkpoints)
	group.Wait()
	database.Close()
	require.Zero(t, store.openSnapshotCount.Load())
}

func BenchmarkCommit(b *testing.B) {
	for _, writeCount := range []int{0, 2} {
		b.Run(fmt.Sprintf("writes=%d", writeCount), func(b *testing.B) {
			database, value := openDatabase(b, NewMemoryStore()), make([]byte, 650)
			for sequence := uint64(1); b.Loop(); sequence++ {
				batch := database.Begin()
				for index := range uint64(writeCount) {
					batch.Set(binary.LittleEndian.AppendUint64(nil, (sequence*2+index)*7919%30_000), value)
				}
				batch.Commit(sequence, int64(sequence)*int64(500*time.Microsecond))
			}
		})
	}
}

func BenchmarkOpenAndCheckpointSmallDatabase(b *testing.B) {
	writes := buildWrites(0, 10, "value")
	for b.Loop() {
		database, err := Open(NewMemoryStore())
		require.NoError(b, err)
		commitCheckpoint(b, database, writes)
	}
}

func TestCheckpointKeepsPaceWithExecution(t *testing.T) {
	const keyCount = 10_000
	for nextKeyCount, expectedSleepFraction := range map[int]float64{0: 1, keyCount / 4: 0.5, keyCount * 2 / 3: 0} {
		database := openDatabase(t, NewMemoryStore())
		database.targetChunkBytes = 64 << 10
		commitWrites := func(writes []Write) {
			batch := database.Begin()
			for _, write := range writes {
				batch.Set(write.Key, write.Value)
			}
			batch.Commit(database.GetSequence()+1, 0)
		}
		commitCheckpoint(t, database, buildWrites(0, keyCount, strings.Repeat("a", 2000)))
		commitWrites(buildWrites(0, keyCount, strings.Repeat("b", 2000)))
		pending := database.Freeze()
		commitWrites(buildWrites(0, nextKeyCount, strings.Repeat("c", 2000)))
		var pauseCount, sleepCount float64
		pending.Pause = func(isBehind bool) {
			if pauseCount++; !isBehind {
				sleepCount++
			}
		}
		_, err := pending.Persist()
		require.NoError(t, err)
		require.InDelta(t, expectedSleepFraction, sleepCount/pauseCount, 0.2, "nextKeyCount=%d", nextKeyCount)
	}
}
