package kvstore

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

// A replica puts data back only if its marker records a read error (C5).
func TestReadErrorAfterOpenMarksStoreAsUnreadable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, valueFileSuffix) {
				return syscall.EIO
			}
			return nil
		}))
		directory := openDirectory(t, disk)
		store, database := openStore(t, directory)
		_, err := writeCheckpoint(database, 700)
		require.NoError(t, err)
		snapshot := database.OpenDurableSnapshot()
		isFailing.Store(true)
		_, err = snapshot.ReadChunk(0)
		require.ErrorIs(t, err, diskfile.ErrUnreadable)
		snapshot.Release()
		_ = store.Close()
		require.True(t, diskfile.IsUnreadableMarker(disk, directory.path+".corrupt"))
	})
}
