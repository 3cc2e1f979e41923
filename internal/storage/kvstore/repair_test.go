package kvstore

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/storage/diskfile/disktest"
)

// readAllValues reads the store as an offline command does, which repairs nothing.
func readAllValues(directory testDirectory) error {
	store, err := Open(directory.fileSystem, directory.path, Options{IsTemporary: true})
	if err != nil {
		return err
	}
	defer store.Close()
	return store.current.Scan(nil, nil, func(_, _ []byte) bool { return true })
}

// flipBitInPlace also affects the readers that have the file open.
func flipBitInPlace(t *testing.T, disk vfs.FS, path string, offset int) {
	data := disktest.MustReadFile(t, disk, path)
	data[offset] ^= 1
	require.NoError(t, diskfile.OverwriteFile(disk, path, data))
}

var fileDamages = map[string]func(t *testing.T, disk vfs.FS, path string){
	"flipped bit": func(t *testing.T, disk vfs.FS, path string) {
		disktest.FlipBit(t, disk, path, len(disktest.MustReadFile(t, disk, path))/3)
	},
	"removed": func(t *testing.T, disk vfs.FS, path string) { require.NoError(t, disk.Remove(path)) },
	"truncated": func(t *testing.T, disk vfs.FS, path string) {
		require.NoError(t, diskfile.WriteFileAtomically(disk, path, disktest.MustReadFile(t, disk, path)[:10]))
	},
}

// openWithCheckpoint returns a store whose files are value file 1 and index file 2.
func openWithCheckpoint(t *testing.T, directory testDirectory) (*Store, *mvcc.Database, *mvcc.Snapshot) {
	store, database := openStore(t, directory)
	store.values.targetFileBytes = defaultValueFileBytes
	snapshot, err := writeCheckpoint(database, 700)
	require.NoError(t, err)
	return store, database, snapshot
}

func repairChunks(t *testing.T, database *mvcc.Database, source *mvcc.Snapshot) {
	require.NotEmpty(t, database.ListDamagedChunks())
	for _, chunk := range database.ListDamagedChunks() {
		repair, err := chunk.BeginRepair()
		require.NoError(t, err)
		values, _, err := source.ReadValues(repair.EncodeKeys())
		require.NoError(t, err)
		isRepaired, err := repair.AddValues(values)
		require.NoError(t, err)
		require.True(t, isRepaired)
		database.RemoveDamagedChunk(chunk)
	}
}

func requireIntactAfterRestart(t *testing.T, store *Store, directory testDirectory, expected *mvcc.Snapshot) {
	require.NoError(t, store.Close())
	require.NoError(t, readAllValues(directory))
	store, database := openStore(t, directory)
	requireEqualSnapshots(t, expected, database.OpenDurableSnapshot())
	require.NoError(t, store.Close())
}

func TestScrubAndRepairRestoreEveryPartOfValueFile(t *testing.T) {
	expected := buildReferenceSnapshots(t, 1, 700)[1]
	for offset := valueFileHeaderBytes; ; offset += 97 {
		directory := openDirectory(t, vfs.NewMem())
		store, database, snapshot := openWithCheckpoint(t, directory)
		if int64(offset) >= store.values.files[1].length {
			require.Greater(t, offset, 4000)
			return
		}
		flipBitInPlace(t, directory.fileSystem, store.files.getPath(1, valueFileSuffix), offset)
		_, hasRewrittenMetadata, err := snapshot.ScrubChunk(nil)
		require.NoError(t, err)
		if !hasRewrittenMetadata {
			repairChunks(t, database, expected)
		}
		requireEqualSnapshots(t, expected, snapshot)
		requireIntactAfterRestart(t, store, directory, expected)
	}
}

func TestValuesAreRepairedAfterReadErrorsOrTruncation(t *testing.T) {
	for _, readError := range []error{syscall.EIO, io.EOF} {
		synctest.Test(t, func(t *testing.T) {
			var failingPath atomic.Value
			directory := openDirectory(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileReadAt && operation.Path == failingPath.Load() {
					return readError
				}
				return nil
			})))
			expected := buildReferenceSnapshots(t, 1, 700)[1]
			store, database, snapshot := openWithCheckpoint(t, directory)
			failingPath.Store(store.files.getPath(1, valueFileSuffix))
			_, _, err := snapshot.ScrubChunk(nil)
			require.NoError(t, err)
			repairChunks(t, database, expected)
			requireEqualSnapshots(t, expected, snapshot)
			requireIntactAfterRestart(t, store, directory, expected)
		})
	}
}

func TestCheckpointThatMeetsDamageSucceedsAfterRepair(t *testing.T) {
	reference, directory := buildReferenceSnapshots(t, 2, 100_000), openDirectory(t, vfs.NewMem())
	store, database := openStore(t, directory)
	_, err := writeCheckpoint(database, 100_000)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	store, database = openStore(t, directory)
	// The store receives a batch before the checkpoint reads this value.
	location, _ := store.current.findLocation([]byte("dkey-14"))
	path := store.files.getPath(location.fileNumber, valueFileSuffix)
	flipBitInPlace(t, directory.fileSystem, path, int(location.offset))
	liveBytes, pending := store.values.sumLiveBytes(), freezeCheckpoint(database, 100_000)
	_, err = pending.Persist()
	require.ErrorIs(t, err, mvcc.ErrCorrupt)
	require.Equal(t, liveBytes, store.values.sumLiveBytes())
	repairChunks(t, database, reference[1])
	_, err = pending.Persist()
	require.NoError(t, err)
	requireIntactAfterRestart(t, store, directory, reference[2])
}

func TestRestoreReplacesFilesThatWereDamagedBeforeStart(t *testing.T) {
	expected := buildReferenceSnapshots(t, 1, 700)[1]
	for name, damageFile := range fileDamages {
		for suffix, number := range map[string]uint64{valueFileSuffix: 1, indexFileSuffix: 2} {
			t.Run(name+" "+suffix, func(t *testing.T) {
				directory := openDirectory(t, vfs.NewMem())
				store, written, _ := openWithCheckpoint(t, directory)
				written.Close() // It pins the empty version, at which the store would open without its newest file.
				require.NoError(t, store.runWrite(store.removeUnusedFiles))
				require.NoError(t, store.Close())
				damageFile(t, directory.fileSystem, store.files.getPath(number, suffix))
				store, err := directory.openStore()
				require.NoError(t, err)
				require.ErrorIs(t, readAllValues(directory), diskfile.ErrCorrupt, "a start alone changes no file")
				database, err := mvcc.OpenForReplacement(store)
				require.NoError(t, err)
				_, err = restoreSnapshot(database, expected)
				require.NoError(t, err)
				requireIntactAfterRestart(t, store, directory, expected)
			})
		}
	}
}

func TestFirstCommitAfterLostIndexNeedsNoEarlierFile(t *testing.T) {
	model := newStoreModel(t, vfs.NewMem())
	require.NoError(t, model.store.Close())
	disktest.FlipBit(t, model.directory.fileSystem, model.store.files.getPath(1, indexFileSuffix), 20)
	model.openStore()
	model.writeRecords(modelKeyCount)
	require.NoError(t, model.store.Close())
	model.openStore()
	require.Equal(t, model.records, readAllRecords(t, model.openSnapshot()))
}

func TestFileScrubRewritesDamagedIndexFile(t *testing.T) {
	for _, damageFile := range fileDamages {
		synctest.Test(t, func(t *testing.T) {
			directory := openDirectory(t, vfs.NewMem())
			store, _, _ := openWithCheckpoint(t, directory)
			damageFile(t, directory.fileSystem, store.files.getPath(2, indexFileSuffix))
			ctx, cancel := context.WithTimeout(t.Context(), fileScrubPeriod+1)
			defer cancel()
			store.RunFileScrub(ctx)
			require.EqualValues(t, 1, store.GetIndexRepairCount())
			requireIntactAfterRestart(t, store, directory, buildReferenceSnapshots(t, 1, 700)[1])
		})
	}
}

// BenchmarkScrub compares a chunk's read, which verifies each checksum, with its scrub, which also computes the digest.
func BenchmarkScrub(b *testing.B) {
	for _, valueBytes := range []int{100, 650} {
		store, err := createDirectory(b, vfs.Default, b.TempDir()).openStore()
		require.NoError(b, err)
		database, err := mvcc.Open(store)
		require.NoError(b, err)
		batch := database.Begin()
		for index := range 1 << 20 / (valueBytes + 40) {
			batch.Set(fmt.Appendf(nil, "%040d", index), make([]byte, valueBytes))
		}
		batch.Commit(1, 0)
		snapshot, err := database.Freeze().Persist()
		require.NoError(b, err)
		b.Run(fmt.Sprintf("read/%dB", valueBytes), func(b *testing.B) {
			for b.Loop() {
				_, err := snapshot.ReadChunk(0)
				require.NoError(b, err)
			}
		})
		b.Run(fmt.Sprintf("scrub/%dB", valueBytes), func(b *testing.B) {
			for b.Loop() {
				_, _, err := snapshot.ScrubChunk(nil)
				require.NoError(b, err)
			}
		})
		require.NoError(b, store.Close())
	}
}
