package wal

import (
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/diskfile"
	"github.com/rivenmoor/heptad/internal/diskfile/disktest"
)

// writebackFS models Linux: a failed sync marks the written pages clean, so they stay readable and no later sync writes them.
type writebackFS struct {
	vfs.FS
	// disk holds the synced bytes of the only file.
	disk        []byte
	dirtyWrites map[int64][]byte
	syncError   error
}

type writebackFile struct {
	vfs.File
	owner *writebackFS
}

func (f *writebackFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return writebackFile{File: file, owner: f}, err
}

func (f writebackFile) WriteAt(data []byte, offset int64) (int, error) {
	f.owner.dirtyWrites[offset] = append([]byte(nil), data...)
	return f.File.WriteAt(data, offset)
}

func (f writebackFile) SyncData() error {
	defer clear(f.owner.dirtyWrites)
	if f.owner.syncError == nil {
		for offset, data := range f.owner.dirtyWrites {
			copy(f.owner.disk[offset:], data)
		}
	}
	return f.owner.syncError
}

func TestFrameOfFailedSyncIsDurableAfterRestart(t *testing.T) {
	fileSystem := &writebackFS{FS: createDirectory(t, vfs.NewMem()), disk: make([]byte, 1<<20), dirtyWrites: map[int64][]byte{}}
	wal, _ := openWAL(t, fileSystem)
	require.NoError(t, wal.Append(buildRecords(1, 1, 100)))
	fileSystem.syncError = syscall.EIO
	require.ErrorIs(t, wal.Append(buildRecords(2, 2, 100)), diskfile.ErrFatal)
	require.NoError(t, wal.Close())

	fileSystem.syncError = nil
	wal, records := openWAL(t, fileSystem)
	requireRecords(t, buildRecords(1, 2, 100), records)
	require.NoError(t, wal.Append(buildRecords(3, 3, 100)))

	rebooted := createDirectory(t, vfs.NewMem())
	require.NoError(t, diskfile.WriteFileAtomically(rebooted, wal.getSegmentPath(1), fileSystem.disk))
	_, records = openWAL(t, rebooted)
	requireRecords(t, buildRecords(1, 3, 100), records)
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
