package kvstore

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

func TestRepairOfUnreadableFileWaitsForRetriesOnce(t *testing.T) {
	writeValues := func(database *mvcc.Database) *mvcc.Snapshot {
		batch := database.Begin()
		for index := range 1000 {
			batch.Set(fmt.Appendf(nil, "key-%04d", index), fmt.Appendf(nil, "%0120d", index))
		}
		batch.Commit(1, 0)
		snapshot, err := database.Freeze().Persist()
		require.NoError(t, err)
		return snapshot
	}
	synctest.Test(t, func(t *testing.T) {
		var failingPath atomic.Value
		directory := openDirectory(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && operation.Path == failingPath.Load() {
				return syscall.EIO
			}
			return nil
		})))
		peerDatabase, err := mvcc.Open(mvcc.NewMemoryStore())
		require.NoError(t, err)
		store, database := openStore(t, directory)
		store.values.targetFileBytes = defaultValueFileBytes
		expected, snapshot := writeValues(peerDatabase), writeValues(database)

		failingPath.Store(store.files.getPath(1, valueFileSuffix))
		startTime := time.Now()
		_, _, err = snapshot.ScrubChunk(nil)
		require.NoError(t, err)
		repairChunks(t, database, expected)
		require.Less(t, time.Since(startTime), time.Second)
		requireEqualSnapshots(t, expected, snapshot)
		requireIntactAfterRestart(t, store, directory, expected)
	})
}
