package wal

import (
	"cmp"
	"maps"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/storage/diskfile/disktest"
)

// writebackFS models Linux: a failed sync marks the written pages clean, so they stay readable and no later sync writes them.
type writebackFS struct {
	vfs.FS
	// files holds each file's pages by path.
	files map[string]*filePages
	// The sync with the number failedSync fails.
	syncCount, failedSync int
}

type filePages struct {
	syncedBytes []byte
	dirtyWrites []fileWrite
}

type fileWrite struct {
	offset int
	data   []byte
}

type writebackFile struct {
	vfs.File
	owner *writebackFS
	pages *filePages
}

func (f *writebackFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	f.files[name] = cmp.Or(f.files[name], &filePages{})
	return writebackFile{File: file, owner: f, pages: f.files[name]}, err
}

func (f *writebackFS) Rename(oldName, newName string) error {
	f.files[newName] = f.files[oldName]
	delete(f.files, oldName)
	return f.FS.Rename(oldName, newName)
}

func (f *writebackFS) Remove(name string) error {
	delete(f.files, name)
	return f.FS.Remove(name)
}

// copySyncedFiles returns the disk after a reboot.
func (f *writebackFS) copySyncedFiles(t *testing.T) vfs.FS {
	rebooted := createDirectory(t, vfs.NewMem())
	for _, path := range slices.Sorted(maps.Keys(f.files)) {
		require.NoError(t, diskfile.WriteFileAtomically(rebooted, path, f.files[path].syncedBytes))
	}
	return rebooted
}

func (f writebackFile) WriteAt(data []byte, offset int64) (int, error) {
	f.pages.dirtyWrites = append(f.pages.dirtyWrites, fileWrite{offset: int(offset), data: slices.Clone(data)})
	return f.File.WriteAt(data, offset)
}

func (f writebackFile) SyncData() error {
	pages, writes := f.pages, f.pages.dirtyWrites
	pages.dirtyWrites = nil
	if f.owner.syncCount++; f.owner.syncCount == f.owner.failedSync {
		return syscall.EIO
	}
	for _, write := range writes {
		pages.syncedBytes = append(pages.syncedBytes, make([]byte, max(0, write.offset+len(write.data)-len(pages.syncedBytes)))...)
		copy(pages.syncedBytes[write.offset:], write.data)
	}
	return nil
}

// Each sync of the scenario fails in turn. The process restarts, and the machine reboots only later.
func TestFrameOfFailedSyncIsDurableAfterRestart(t *testing.T) {
	hasUnsyncedFrame := false
	for failedSync := 1; ; failedSync++ {
		fileSystem := &writebackFS{FS: createDirectory(t, vfs.NewMem()), files: map[string]*filePages{}, failedSync: failedSync}
		wal, _ := openWAL(t, fileSystem)
		completedSteps := 0
		err := runWALScenario(wal, func() { completedSteps++ })
		if err == nil {
			require.Greater(t, failedSync, walStepCount)
			require.True(t, hasUnsyncedFrame, "expected a restart that reads the frame of a failed sync")
			return
		}
		require.ErrorIs(t, err, diskfile.ErrFatal)
		require.NoError(t, wal.Close())

		wal, records := openWAL(t, fileSystem)
		require.GreaterOrEqual(t, int(wal.lastIndex), completedSteps*walStepRecords)
		if wal.lastIndex > 0 {
			require.LessOrEqual(t, int(records[0].Index), max(1, completedSteps*walStepRecords-walRetainedCount))
			requireRecords(t, buildRecords(records[0].Index, wal.lastIndex, walScenarioBytes), records)
		}
		hasUnsyncedFrame = hasUnsyncedFrame || int(wal.lastIndex) > completedSteps*walStepRecords
		appended := buildRecords(wal.lastIndex+1, wal.lastIndex+1, 10)
		require.NoError(t, wal.Append(appended))
		_, rebootedRecords := openWAL(t, fileSystem.copySyncedFiles(t))
		requireRecords(t, slices.Concat(records, appended), rebootedRecords)
	}
}

func TestOnlyLastingReadErrorIsCorruption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := createDirectory(t, vfs.NewMem())
		wal, _ := openWAL(t, disk)
		require.NoError(t, wal.Append(buildRecords(1, 2, 100)))
		isRead := func(operation errorfs.Op) bool {
			return operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
		}
		var injector disktest.FaultInjector
		injector.ScheduleFault(isRead, 0, syscall.EIO)
		_, records := openWAL(t, errorfs.Wrap(disk, &injector))
		require.True(t, injector.HasTriggered())
		requireRecords(t, buildRecords(1, 2, 100), records)

		_, _, err := Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isRead(operation) {
				return syscall.EIO
			}
			return nil
		})), testPath)
		require.ErrorIs(t, err, diskfile.ErrCorrupt)
	})
}
