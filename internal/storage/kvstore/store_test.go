package kvstore

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/storage/diskfile/disktest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// testValueFileBytes is small, so that each test fills, sweeps and removes value files.
const testValueFileBytes = 2000

// testDirectory is an existing directory for a store.
type testDirectory struct {
	fileSystem vfs.FS
	path       string
}

func createDirectory(t testing.TB, fileSystem vfs.FS, parentPath string) testDirectory {
	directory := testDirectory{fileSystem, fileSystem.PathJoin(parentPath, "state")}
	require.NoError(t, diskfile.CreateDirectory(fileSystem, directory.path))
	return directory
}

func openDirectory(t testing.TB, fileSystem vfs.FS) testDirectory {
	return createDirectory(t, fileSystem, "/replica")
}

func (d testDirectory) joinPath(name string) string { return d.fileSystem.PathJoin(d.path, name) }

func (d testDirectory) openStore() (*Store, error) {
	return Open(d.fileSystem, d.path, Options{})
}

// applyWrites commits writes, which may be in any order, in several batches of which the lowest comes last.
func applyWrites(store *Store, writes []mvcc.Write) error {
	writes = slices.SortedFunc(slices.Values(writes), func(first, second mvcc.Write) int { return bytes.Compare(first.Key, second.Key) })
	batches := slices.Collect(slices.Chunk(writes, len(writes)/4+1))
	return store.ApplyCommit(mvcc.Commit{Batches: func(yield func([]mvcc.Write, error) bool) {
		for index := range batches {
			if !yield(batches[(index+1)%len(batches)], nil) {
				return
			}
		}
	}})
}

func openStore(t testing.TB, directory testDirectory) (*Store, *mvcc.Database) {
	store, err := directory.openStore()
	require.NoError(t, err)
	store.values.targetFileBytes = testValueFileBytes
	database, err := mvcc.Open(store)
	require.NoError(t, err)
	return store, database
}

// writeCheckpoint writes inline, empty and separated values, and deletes some of the previous checkpoint's.
func writeCheckpoint(database *mvcc.Database, valueBytes int) (*mvcc.Snapshot, error) {
	return freezeCheckpoint(database, valueBytes).Persist()
}

func freezeCheckpoint(database *mvcc.Database, valueBytes int) *mvcc.PendingCheckpoint {
	sequence := int(database.GetSequence()) + 1
	batch := database.Begin()
	for index := range 12 {
		batch.Set(fmt.Appendf(nil, "key-%02d", 3*sequence+index), bytes.Repeat([]byte{byte(sequence)}, []int{0, 9, valueBytes}[index%3]))
	}
	batch.Delete(fmt.Appendf(nil, "key-%02d", 3*sequence-1))
	batch.Commit(uint64(sequence), 0)
	return database.Freeze()
}

// buildReferenceSnapshots returns the expected checkpoints, indexed by sequence number.
func buildReferenceSnapshots(t testing.TB, count, valueBytes int) []*mvcc.Snapshot {
	database, err := mvcc.Open(mvcc.NewMemoryStore())
	require.NoError(t, err)
	snapshots := make([]*mvcc.Snapshot, count+1)
	for sequence := 1; sequence <= count; sequence++ {
		snapshots[sequence], err = writeCheckpoint(database, valueBytes)
		require.NoError(t, err)
	}
	return snapshots
}

func restoreSnapshot(database *mvcc.Database, source *mvcc.Snapshot) (*mvcc.Snapshot, error) {
	restore, err := database.BeginRestore(source.Digest, source.ReadManifest())
	if err != nil {
		return nil, err
	}
	for _, index := range restore.GetMissingChunks() {
		data, err := source.ReadChunk(index)
		if err != nil {
			return nil, err
		}
		if err := restore.AddChunk(index, data); err != nil {
			return nil, err
		}
	}
	return restore.Finish()
}

func requireEqualSnapshots(t testing.TB, expected, actual *mvcc.Snapshot) {
	if expected == nil {
		require.Nil(t, actual)
		return
	}
	require.Equal(t, expected.Digest, actual.Digest)
	for index := range expected.GetChunkCount() {
		expectedData, err := expected.ReadChunk(index)
		require.NoError(t, err)
		actualData, err := actual.ReadChunk(index)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expectedData, actualData), "chunk %d differs", index)
	}
}

// storeScenario holds the sequence number after each step: two checkpoints, a restore, a checkpoint.
var storeScenario = []uint64{0, 1, 2, 5, 6}

func runStoreScenario(database *mvcc.Database, reference []*mvcc.Snapshot, valueBytes int, completeStep func()) (err error) {
	for _, sequence := range storeScenario[1:] {
		if sequence == database.GetSequence()+1 {
			_, err = writeCheckpoint(database, valueBytes)
		} else {
			_, err = restoreSnapshot(database, reference[sequence])
		}
		if err != nil {
			return err
		}
		completeStep()
	}
	return nil
}

func requireRecoveredStore(t *testing.T, image disktest.CrashImage, reference []*mvcc.Snapshot) {
	store, database := openStore(t, openDirectory(t, image.Disk))
	require.Contains(t, storeScenario[image.CompletedSteps:min(image.CompletedSteps+2, len(storeScenario))], database.GetSequence())
	snapshot := database.OpenDurableSnapshot()
	requireEqualSnapshots(t, reference[database.GetSequence()], snapshot)
	require.NoError(t, store.Close())
}

func TestStoreSurvivesPowerCutAtEveryOperation(t *testing.T) {
	// The larger size gives several chunks, and values that are written in several steps. Its images are slow
	// to verify, so every seventh one is checked.
	for valueBytes, imageStride := range map[int]int{700: 1, 230_000: 7} {
		reference := buildReferenceSnapshots(t, 6, valueBytes)
		images := disktest.CollectCrashImages(func(fileSystem vfs.FS, completeStep func()) {
			store, database := openStore(t, openDirectory(t, fileSystem))
			require.NoError(t, runStoreScenario(database, reference, valueBytes, completeStep))
			require.NoError(t, store.Close())
		})
		for index := 0; index < len(images); index += imageStride {
			requireRecoveredStore(t, images[index], reference)
		}
	}
}

func TestStoreFailsAfterAnyFailedSync(t *testing.T) {
	reference := buildReferenceSnapshots(t, 6, 700)
	for skipCount := 0; ; skipCount++ {
		disk, injector := vfs.NewCrashableMem(), &disktest.FaultInjector{}
		store, database := openStore(t, openDirectory(t, errorfs.Wrap(disk, injector)))
		injector.ScheduleFault(disktest.IsSync, skipCount, syscall.ENOSPC)
		completedSteps := 0
		err := runStoreScenario(database, reference, 700, func() { completedSteps++ })
		if err == nil {
			require.Greater(t, skipCount, 8)
			require.NoError(t, store.Close())
			return
		}
		require.ErrorIs(t, err, diskfile.ErrFatal)
		require.ErrorIs(t, applyWrites(store, nil), diskfile.ErrFatal)
		require.NoError(t, store.Close())
		requireRecoveredStore(t, disktest.CrashImage{Disk: disk.CrashClone(vfs.CrashCloneCfg{}), CompletedSteps: completedSteps}, reference)
	}
}

func TestStoreRetriesEveryWriteOnFullDisk(t *testing.T) {
	reference := buildReferenceSnapshots(t, 6, 700)
	for skipCount := 0; ; skipCount++ {
		disk, injector := vfs.NewCrashableMem(), &disktest.FaultInjector{}
		store, database := openStore(t, openDirectory(t, errorfs.Wrap(disk, injector)))
		injector.ScheduleFault(disktest.NeedsSpace, skipCount, syscall.ENOSPC)
		require.NoError(t, runStoreScenario(database, reference, 700, func() {}))
		require.NoError(t, store.Close())
		requireRecoveredStore(t, disktest.CrashImage{Disk: disk.CrashClone(vfs.CrashCloneCfg{}), CompletedSteps: len(storeScenario) - 1}, reference)
		if !injector.HasTriggered() {
			require.Greater(t, skipCount, 8)
			return
		}
	}
}

func newFillableDisk(isFull *atomic.Bool) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && disktest.NeedsSpace(operation) {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func TestStoreServesReadsAndClosesOnFullDisk(t *testing.T) {
	var isFull atomic.Bool
	directory := openDirectory(t, newFillableDisk(&isFull))
	store, database := openStore(t, directory)
	snapshot, err := writeCheckpoint(database, 700)
	require.NoError(t, err)
	isFull.Store(true)
	result := make(chan error)
	go func() {
		_, err := writeCheckpoint(database, 700)
		result <- err
	}()
	require.Eventually(t, store.IsDiskFull, time.Minute, time.Millisecond)
	requireEqualSnapshots(t, buildReferenceSnapshots(t, 1, 700)[1], snapshot)

	require.NoError(t, store.Close())
	require.ErrorIs(t, <-result, diskfile.ErrClosed)
	_, err = snapshot.ReadChunk(0)
	require.ErrorIs(t, err, diskfile.ErrClosed)
	isFull.Store(false)
	store, database = openStore(t, directory)
	require.EqualValues(t, 1, database.GetSequence())
	require.NoError(t, store.Close())
}

func TestStagingContinuesWhileWriteWaitsAndInstallFollowsAllRanges(t *testing.T) {
	var isFull atomic.Bool
	store, _ := openStore(t, openDirectory(t, newFillableDisk(&isFull)))
	isFull.Store(true)
	var ids []wire.Digest
	for number := range byte(maxBackgroundWriteCount) {
		ids = append(ids, wire.Digest{number})
		records := []mvcc.Write{{Key: []byte{number}, Value: make([]byte, 700)}}
		require.NoError(t, store.StageRange(ids[number], mvcc.Range{Start: []byte{number}, End: []byte{number + 1}, Records: records}))
	}
	isFull.Store(false)
	require.NoError(t, store.InstallRanges(ids))
	snapshot, err := store.OpenSnapshot()
	require.NoError(t, err)
	require.Len(t, readAllRecords(t, snapshot), len(ids))
	require.NoError(t, store.Close())
}

func TestStoreKeepsPinnedSnapshotsAcrossRestoreAndSweeps(t *testing.T) {
	const valueBytes = 300_000
	directory := createDirectory(t, vfs.Default, t.TempDir())
	reference := buildReferenceSnapshots(t, 12, valueBytes)
	store, database := openStore(t, directory)
	var pinned []*mvcc.Snapshot
	for database.GetSequence() < 12 {
		var snapshot *mvcc.Snapshot
		var err error
		if database.GetSequence() == 4 {
			snapshot, err = restoreSnapshot(database, reference[7])
		} else {
			snapshot, err = writeCheckpoint(database, valueBytes)
		}
		require.NoError(t, err)
		pinned = append(pinned, snapshot)
	}
	for _, snapshot := range pinned {
		requireEqualSnapshots(t, reference[snapshot.Sequence], snapshot)
		snapshot.Release()
	}
	database.Close()
	require.NoError(t, store.Close())
}

func TestStoreRejectsUnstagedRange(t *testing.T) {
	store, _ := openStore(t, openDirectory(t, vfs.NewMem()))
	require.NoError(t, store.StageRange(wire.Digest{1}, mvcc.Range{Start: []byte("a"), End: []byte("b")}))
	require.NoError(t, store.DiscardRange(wire.Digest{1}))
	require.Error(t, store.InstallRanges([]wire.Digest{{1}}))
	require.NoError(t, store.Close())
}
