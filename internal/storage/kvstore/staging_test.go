package kvstore

import (
	"bytes"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/diskfile/disktest"
	"github.com/rivenmoor/heptad/internal/wire"
)

const stagedRangeCount = 3 * maxBackgroundWriteCount

// buildGeneration returns one record per range. Some fill a value file, and others share one.
func buildGeneration(generation int) (records []mvcc.Write) {
	for index := range stagedRangeCount * min(generation, 1) {
		records = append(records, mvcc.Write{Key: []byte{byte(index)}, Value: bytes.Repeat([]byte{byte(generation), byte(index)}, []int{1, 200, 350, 1100}[index%4])})
	}
	return records
}

func stageRecord(store *Store, id wire.Digest, record mvcc.Write) error {
	return store.StageRange(id, mvcc.Range{Start: record.Key, End: []byte{record.Key[0] + 1}, Records: []mvcc.Write{record}})
}

// runStagingScenario makes generations 1 to 4 durable. It installs the third, and commits the second while that is being staged.
func runStagingScenario(store *Store, completeStep func()) error {
	var preloads sync.WaitGroup
	defer preloads.Wait()
	var ids []wire.Digest
	stageRecords := func(records []mvcc.Write) { // The next commit must report a failure of these calls.
		for _, record := range records {
			ids = append(ids, wire.Digest{record.Key[0]})
			_ = stageRecord(store, ids[len(ids)-1], record)
			_ = stageRecord(store, wire.Digest{math.MaxUint8}, record)
		}
	}
	for _, runStep := range []func() error{
		func() error { return applyWrites(store, buildGeneration(1)) },
		func() error {
			preloads.Go(func() { store.PreloadValues(math.MaxUint64) })
			stageRecords(buildGeneration(3)[:stagedRangeCount/2])
			return applyWrites(store, buildGeneration(2))
		},
		func() error {
			_ = store.DiscardRange(wire.Digest{math.MaxUint8})
			_ = store.runWrite(store.values.expireFilesWithDeadBytes)
			stageRecords(buildGeneration(3)[stagedRangeCount/2:])
			return store.InstallRanges(ids)
		},
		func() error { return applyWrites(store, buildGeneration(4)) },
	} {
		if err := runStep(); err != nil {
			return err
		}
		completeStep()
	}
	return nil
}

func requireRecoveredGeneration(t *testing.T, image disktest.CrashImage) {
	store, err := openDirectory(t, image.Disk).openStore()
	require.NoError(t, err)
	snapshot, err := store.OpenSnapshot()
	require.NoError(t, err)
	expected := []map[string][]byte{{}, {}}
	for offset := range expected {
		for _, record := range buildGeneration(image.CompletedSteps + offset) {
			expected[offset][string(record.Key)] = record.Value
		}
	}
	require.Contains(t, expected, readAllRecords(t, snapshot))
	require.NoError(t, store.Close())
}

func TestParallelStagingSurvivesPowerCutAtEveryOperation(t *testing.T) {
	for _, image := range disktest.CollectCrashImages(func(fileSystem vfs.FS, completeStep func()) {
		store, _ := openStore(t, openDirectory(t, fileSystem))
		require.NoError(t, runStagingScenario(store, completeStep))
		require.NoError(t, store.Close())
	}) {
		requireRecoveredGeneration(t, image)
	}
}

func TestParallelStagingReportsFailureOfEveryOperation(t *testing.T) {
	for skipCount := 0; ; skipCount++ {
		disk, injector := vfs.NewCrashableMem(), &disktest.FaultInjector{}
		store, _ := openStore(t, openDirectory(t, errorfs.Wrap(disk, injector)))
		injector.ScheduleFault(disktest.IsModification, skipCount, syscall.EIO)
		completedSteps := 0
		err := runStagingScenario(store, func() { completedSteps++ })
		require.Equal(t, injector.HasTriggered(), err != nil, "skipCount=%d error=%v", skipCount, err)
		require.NoError(t, store.Close())
		requireRecoveredGeneration(t, disktest.CrashImage{Disk: disk.CrashClone(vfs.CrashCloneCfg{}), CompletedSteps: completedSteps})
		if err == nil {
			require.Greater(t, skipCount, stagedRangeCount)
			return
		}
	}
}

func TestDiskStaysFullWhileAnyStagedRangeWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		store, _ := openStore(t, openDirectory(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && operation.Kind == errorfs.OpFileWriteAt {
				return syscall.ENOSPC
			}
			return nil
		}))))
		defer store.Close()
		for index := range byte(2) { // Only the second range finds space.
			isFull.Store(index == 0)
			require.NoError(t, stageRecord(store, wire.Digest{index}, mvcc.Write{Key: []byte{index}, Value: make([]byte, testValueFileBytes)}))
			synctest.Wait()
			require.True(t, store.IsDiskFull(), "index=%d", index)
		}
		require.NoError(t, store.InstallRanges([]wire.Digest{{0}, {1}}))
		require.False(t, store.IsDiskFull())
	})
}
