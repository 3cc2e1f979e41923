package mvcc

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const testChunkBytes = 64

type model map[string][]byte

func openDatabase(t require.TestingT, store Store) *Database {
	database, err := Open(store)
	require.NoError(t, err)
	database.targetChunkBytes = testChunkBytes
	return database
}

func persistCheckpoint(t require.TestingT, pending *PendingCheckpoint) *Snapshot {
	snapshot, err := pending.Persist()
	require.NoError(t, err)
	return snapshot
}

func transferChunks(t require.TestingT, source *Snapshot, restore *Restore, indexes []int) {
	for _, index := range indexes {
		data, err := source.ReadChunk(index)
		require.NoError(t, err)
		require.NoError(t, restore.AddChunk(index, data))
	}
}

func requireRange(t require.TestingT, expected model, reader Reader, start, end []byte, limit int) {
	var expectedRecords, actualRecords []Write
	for _, key := range slices.Sorted(maps.Keys(expected)) {
		if key >= string(start) && isBelowEnd(key, end) && len(expectedRecords) < limit {
			expectedRecords = append(expectedRecords, Write{Key: []byte(key), Value: expected[key]})
		}
	}
	require.NoError(t, reader.Scan(start, end, func(key, value []byte) bool {
		actualRecords = append(actualRecords, Write{Key: key, Value: value})
		return len(actualRecords) < limit
	}))
	require.Equal(t, expectedRecords, actualRecords)
}

func requireContent(t require.TestingT, expected model, reader Reader) {
	requireRange(t, expected, reader, nil, nil, len(expected)+1)
}

var keyGenerator = rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 'b', 0xff}), 0, 3)

type modelBlock struct {
	writes  []Write
	content model
	// snapshot is the reference replica's, if the block is a checkpoint.
	snapshot *Snapshot
}

// modelTest compares a replica that lags, crashes and restores with one that never does, and with a map.
type modelTest struct {
	reference, replica *Database
	store              *MemoryStore
	blocks             []modelBlock
	pending            []*PendingCheckpoint
	restore            *Restore
}

func addWrites(batch *Batch, writes []Write) {
	for _, write := range writes {
		if write.Value == nil {
			batch.Delete(write.Key)
		} else {
			batch.Set(write.Key, write.Value)
		}
	}
}

func commitWrites(database *Database, writes []Write) {
	batch := database.Begin()
	addWrites(batch, writes)
	batch.Commit(database.GetSequence()+1, 0)
}

func (m *modelTest) appendBlock(t *rapid.T) {
	block := modelBlock{content: maps.Clone(m.blocks[len(m.blocks)-1].content)}
	for _, key := range rapid.SliceOfN(keyGenerator, 0, 12).Draw(t, "keys") {
		write := Write{Key: key}
		delete(block.content, string(key))
		if size := rapid.SampledFrom([]int{-1, -1, 0, 5, 20, 130}).Draw(t, "size"); size >= 0 {
			write.Value = bytes.Repeat([]byte{byte(len(m.blocks))}, size)
			block.content[string(key)] = write.Value
		}
		block.writes = append(block.writes, write)
	}
	commitWrites(m.reference, block.writes)
	if rapid.Bool().Draw(t, "isCheckpoint") {
		block.snapshot = persistCheckpoint(t, m.reference.Freeze())
	}
	m.blocks = append(m.blocks, block)
}

func (m *modelTest) executeBlock(t *rapid.T) {
	sequence := m.replica.GetSequence() + 1
	if sequence == uint64(len(m.blocks)) {
		m.appendBlock(t)
	}
	// Only the replica has a batch that is abandoned and writes that are rolled back.
	writes, discarded := m.blocks[sequence].writes, rapid.SampledFrom(m.blocks).Draw(t, "discarded").writes
	addWrites(m.replica.Begin(), discarded)
	batch := m.replica.Begin()
	addWrites(batch, writes[:len(writes)/2])
	savepoint := batch.GetSavepoint()
	addWrites(batch, discarded)
	batch.RollBack(savepoint)
	addWrites(batch, writes[len(writes)/2:])
	batch.Commit(sequence, 0)
	addWrites(m.replica.Begin(), discarded)
	if m.blocks[sequence].snapshot != nil {
		m.pending = append(m.pending, m.replica.Freeze())
	}
}

func (m *modelTest) requireSnapshot(t *rapid.T, snapshot *Snapshot) {
	require.Equal(t, m.blocks[snapshot.Sequence].snapshot.Digest, snapshot.Digest)
	requireContent(t, m.blocks[snapshot.Sequence].content, snapshot)
	snapshot.Release()
}

func (m *modelTest) persistOldest(t *rapid.T) {
	if len(m.pending) > 0 {
		m.requireSnapshot(t, persistCheckpoint(t, m.pending[0]))
		m.pending = m.pending[1:]
	}
}

func (m *modelTest) crashReplica(t *rapid.T) {
	m.store = m.store.Clone()
	m.replica, m.pending, m.restore = openDatabase(t, m.store), nil, nil
}

func (m *modelTest) beginRestore(t *rapid.T) {
	if source := rapid.SampledFrom(m.blocks).Draw(t, "source").snapshot; source != nil {
		restore, err := m.replica.BeginRestore(source.Digest, source.ReadManifest())
		require.NoError(t, err)
		missing := restore.GetMissingChunks()
		transferChunks(t, source, restore, missing[:len(missing)/2])
		m.restore = restore
	}
}

func (m *modelTest) finishRestore(t *rapid.T) {
	if m.restore != nil {
		transferChunks(t, m.blocks[m.restore.Sequence].snapshot, m.restore, m.restore.GetMissingChunks())
		snapshot, err := m.restore.Finish()
		require.NoError(t, err)
		require.Empty(t, m.store.staged)
		m.requireSnapshot(t, snapshot)
		m.pending, m.restore = nil, nil
	}
}

func (m *modelTest) checkReads(t *rapid.T) {
	sequence := rapid.Uint64Range(m.replica.history[0].sequence, m.replica.GetSequence()).Draw(t, "sequence")
	view, err := m.replica.Acquire(sequence)
	require.NoError(t, err)
	defer view.Release()
	start, end := keyGenerator.Draw(t, "start"), keyGenerator.Draw(t, "end")
	requireContent(t, m.blocks[sequence].content, view)
	requireRange(t, m.blocks[sequence].content, view, start, end, rapid.IntRange(1, 9).Draw(t, "limit"))
	value, err := view.Get(start)
	require.NoError(t, err)
	require.Equal(t, m.blocks[sequence].content[string(start)], value)
	requireContent(t, m.blocks[m.replica.GetSequence()].content, m.replica.Begin())
}

func TestDatabaseMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &modelTest{reference: openDatabase(t, NewMemoryStore()), store: NewMemoryStore(), blocks: []modelBlock{{content: model{}}}}
		m.replica = openDatabase(t, m.store)
		actions := []func(*rapid.T){
			m.executeBlock, m.executeBlock, m.executeBlock, m.persistOldest, m.persistOldest, m.appendBlock,
			m.beginRestore, m.finishRestore, m.crashReplica,
		}
		for range 100 {
			rapid.SampledFrom(actions).Draw(t, "action")(t)
			m.checkReads(t)
		}
	})
}
