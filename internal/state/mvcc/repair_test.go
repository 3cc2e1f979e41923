package mvcc

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func persistRecords(t testing.TB, recordCount, valueBytes int) (*MemoryStore, *Database, *Snapshot) {
	store := NewMemoryStore()
	database, err := Open(store)
	require.NoError(t, err)
	batch := database.Begin()
	for index := range recordCount {
		batch.Set(fmt.Appendf(nil, "%d", index), bytes.Repeat([]byte{byte('a' + index)}, valueBytes))
	}
	batch.Commit(1, 0)
	snapshot, err := database.Freeze().Persist()
	require.NoError(t, err)
	return store, database, snapshot
}

// beginRepairOfTwoValues damages the values "a" and "b".
func beginRepairOfTwoValues(t testing.TB) (*ChunkRepair, *Snapshot) {
	store, database, snapshot := persistRecords(t, 3, 1)
	store.DamageValue([]byte("d0"))
	store.DamageValue([]byte("d1"))
	_, _, err := snapshot.ScrubChunk(nil)
	require.NoError(t, err)
	repair, err := database.ListDamagedChunks()[0].BeginRepair()
	require.NoError(t, err)
	return repair, snapshot
}

func TestPartialSourcesOutvoteForgedValues(t *testing.T) {
	repair, snapshot := beginRepairOfTwoValues(t)
	responses := []string{"\x01a\x00", "\x01a\x00", "\x01x\x01x", "\x00\x01b", "\x00\x01b"}
	for index, response := range responses {
		isRepaired, err := repair.AddValues([]byte(response))
		require.NoError(t, err)
		require.Equal(t, index == len(responses)-1, isRepaired)
	}
	_, err := snapshot.ReadChunk(0)
	require.NoError(t, err)
}

func TestRestoreFetchesChunkWhoseDamageNoChecksumShows(t *testing.T) {
	store, database, snapshot := persistRecords(t, 3, 1)
	value, _ := store.records.Get("d1")
	value.content = []byte("x")
	_, _, err := snapshot.ScrubChunk(nil)
	require.NoError(t, err)
	_, err = database.ListDamagedChunks()[0].BeginRepair()
	require.ErrorIs(t, err, ErrCorrupt)
	restore, err := database.BeginRestore(snapshot.Digest, snapshot.ReadManifest())
	require.NoError(t, err)
	require.Equal(t, []int{0}, restore.GetMissingChunks())
}

func FuzzRepairMessages(f *testing.F) {
	f.Add([]byte("\x01a\x01b"))
	f.Add([]byte("\x012\xff"))
	f.Fuzz(func(t *testing.T, data []byte) {
		repair, snapshot := beginRepairOfTwoValues(t)
		_, _, err := snapshot.ReadValues(data)
		require.NoError(t, err)
		isRepaired, err := repair.AddValues(data)
		require.NoError(t, err)
		_, err = snapshot.ReadChunk(0)
		require.Equal(t, isRepaired, err == nil)
	})
}
