package mvcc

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func buildSourceSnapshot(t testing.TB) *Snapshot {
	return commitCheckpoint(t, openDatabase(t, NewMemoryStore()), buildWrites(0, 40, "a"))
}

func beginRestore(t testing.TB, database *Database, source *Snapshot) *Restore {
	restore, err := database.BeginRestore(source.Digest, source.ReadManifest())
	require.NoError(t, err)
	return restore
}

func readChunk(t testing.TB, source *Snapshot, index int) []byte {
	data, err := source.ReadChunk(index)
	require.NoError(t, err)
	return data
}

func flipBit(data []byte, bit int) []byte {
	altered := bytes.Clone(data)
	altered[bit/8] ^= 1 << (bit % 8)
	return altered
}

func TestRestoreRejectsEveryAlteredManifestBit(t *testing.T) {
	source, database := buildSourceSnapshot(t), openDatabase(t, NewMemoryStore())
	restore := beginRestore(t, database, source)
	for bit := range 8 * len(source.ReadManifest()) {
		_, err := database.BeginRestore(source.Digest, flipBit(source.ReadManifest(), bit))
		require.ErrorIs(t, err, ErrInvalidSnapshot)
	}
	require.NoError(t, restore.AddChunk(0, readChunk(t, source, 0)), "an invalid manifest does not end the running restore")
}

func TestRestoreRejectsAlteredAndMisplacedChunks(t *testing.T) {
	source, store := buildSourceSnapshot(t), NewMemoryStore()
	restore := beginRestore(t, openDatabase(t, store), source)
	const recordBytes = 11
	for index := range source.GetChunkCount() {
		data := readChunk(t, source, index)
		for otherIndex := -1; otherIndex <= source.GetChunkCount(); otherIndex++ {
			if otherIndex != index {
				require.ErrorIs(t, restore.AddChunk(otherIndex, data), ErrInvalidSnapshot)
			}
		}
		first, second, rest := data[:recordBytes], data[recordBytes:2*recordBytes], data[2*recordBytes:]
		alteredChunks := [][]byte{nil, data[recordBytes:], slices.Concat(data, first), slices.Concat(second, first, rest), slices.Concat(first, first, rest)}
		for bit := range 8 * len(data) {
			alteredChunks = append(alteredChunks, flipBit(data, bit))
		}
		for _, altered := range alteredChunks {
			require.ErrorIs(t, restore.AddChunk(index, altered), ErrInvalidSnapshot)
		}
	}
	require.Empty(t, store.staged)
	require.Len(t, restore.GetMissingChunks(), source.GetChunkCount())
	_, err := restore.Finish()
	require.ErrorContains(t, err, "missing")
	_, err = source.ReadChunk(source.GetChunkCount())
	require.Error(t, err)
}

func TestRestoreFetchesOnlyChunksThatAreNeitherStagedNorLocal(t *testing.T) {
	peer, database := openDatabase(t, NewMemoryStore()), openDatabase(t, NewMemoryStore())
	commitCheckpoint(t, peer, buildWrites(0, 100, "a"))
	commitCheckpoint(t, database, buildWrites(0, 100, "a"))
	older := commitCheckpoint(t, peer, buildWrites(50, 50, "b"))
	first := beginRestore(t, database, older)
	require.Less(t, len(first.GetMissingChunks()), older.GetChunkCount()*2/3)
	transferChunks(t, older, first, first.GetMissingChunks())
	first.Abort()
	require.ErrorIs(t, first.AddChunk(0, readChunk(t, older, 0)), ErrRestoreEnded)

	newer := commitCheckpoint(t, peer, buildWrites(99, 1, "c"))
	second := beginRestore(t, database, newer)
	first.Abort()
	require.Equal(t, []int{newer.GetChunkCount() - 1}, second.GetMissingChunks())
	transferChunks(t, newer, second, second.GetMissingChunks())
	commitCheckpoint(t, database, buildWrites(0, 10, "overwrites reused chunks"))
	_, err := first.Finish()
	require.ErrorIs(t, err, ErrRestoreEnded)
	restored, err := second.Finish()
	require.NoError(t, err)
	for index := range newer.GetChunkCount() {
		require.Equal(t, readChunk(t, newer, index), readChunk(t, restored, index))
	}
	_, err = database.Acquire(newer.Sequence - 1)
	require.ErrorIs(t, err, ErrHistoryUnavailable)
}

func TestAbortedRestoreIsFreedOnceLogOvertakesIt(t *testing.T) {
	source, store := buildSourceSnapshot(t), &observedStore{MemoryStore: NewMemoryStore()}
	database := openDatabase(t, store)
	restore := beginRestore(t, database, source)
	transferChunks(t, source, restore, []int{0, 1})

	failure := errors.New("injected")
	store.SetWriteError(failure)
	err := restore.AddChunk(2, readChunk(t, source, 2))
	require.ErrorIs(t, err, failure)
	require.NotErrorIs(t, err, ErrInvalidSnapshot)
	store.SetWriteError(nil)

	restore.Abort()
	require.Len(t, store.staged, 2)
	commitCheckpoint(t, database, nil).Release()
	require.Empty(t, store.staged)
	database.Close()
	require.Zero(t, store.openSnapshotCount.Load())
}

func FuzzBeginRestore(f *testing.F) {
	f.Add(buildSourceSnapshot(f).ReadManifest())
	f.Fuzz(func(t *testing.T, manifest []byte) {
		restore, err := openDatabase(t, NewMemoryStore()).BeginRestore(wire.ComputeDigest(domainManifest, manifest), manifest)
		if err != nil {
			require.ErrorIs(t, err, ErrInvalidSnapshot)
			return
		}
		require.Equal(t, manifest, restore.table.manifest)
		require.NotEmpty(t, restore.GetMissingChunks())
	})
}

func FuzzAddChunk(f *testing.F) {
	source := buildSourceSnapshot(f)
	for index := range source.GetChunkCount() {
		f.Add(index, readChunk(f, source, index))
	}
	f.Fuzz(func(t *testing.T, index int, data []byte) {
		if err := beginRestore(t, openDatabase(t, NewMemoryStore()), source).AddChunk(index, data); err != nil {
			require.ErrorIs(t, err, ErrInvalidSnapshot)
			return
		}
		require.Equal(t, readChunk(t, source, index), data)
	})
}
