package issuer

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFullDiskFailsTheStartAndDelaysRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		var failureCount atomic.Int64
		fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".sst") {
				failureCount.Add(1)
				return syscall.ENOSPC
			}
			return nil
		}))
		database, err := openDatabase(fileSystem, "store", discardLogger)
		require.NoError(t, err)
		require.NoError(t, database.Set([]byte("key"), []byte("value"), pebble.Sync))
		require.NoError(t, database.Close())

		isFull.Store(true)
		_, err = openDatabase(fileSystem, "store", discardLogger)
		require.ErrorIs(t, err, syscall.ENOSPC)
		time.Sleep(10 * tableRetryDelay)
		require.LessOrEqual(t, failureCount.Load(), int64(11))

		isFull.Store(false)
		time.Sleep(2 * tableRetryDelay)
		database, err = openDatabase(fileSystem, "store", discardLogger)
		require.NoError(t, err)
		value, err := (&store{database: database}).getValue([]byte("key"))
		require.NoError(t, err)
		require.Equal(t, "value", string(value))
		require.NoError(t, database.Close())
	})
}
