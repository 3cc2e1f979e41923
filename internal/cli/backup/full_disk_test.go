package backup

import (
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/storage/datadir"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/storage/diskfile/disktest"
	"github.com/rivenmoor/heptad/internal/storage/kvstore"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestOfflineCommandFailsOnFullDisk(t *testing.T) {
	f := loadFixture(t, wire.FormatVersion)
	source, err := f.OpenSource(f.backupPath)
	require.NoError(t, err)
	defer source.Close()
	for name, isFullAtOpen := range map[string]bool{"open": true, "copy": false} {
		t.Run(name, func(t *testing.T) {
			var isFull atomic.Bool
			isFull.Store(isFullAtOpen)
			// A write that waits for space succeeds after this timer, so the test fails instead of hanging.
			startSpaceTimer := sync.OnceFunc(func() { time.AfterFunc(30*time.Second, func() { isFull.Store(false) }) })
			f.storeFileSystem = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFull.Load() && strings.Contains(operation.Path, "/state/") && disktest.NeedsSpace(operation) {
					startSpaceTimer()
					return syscall.ENOSPC
				}
				return nil
			}))
			isOpen := false
			err := f.useStore("/data", f.genesis, func(_ *datadir.Directory, store *kvstore.Store) error {
				isOpen = true
				isFull.Store(!isFullAtOpen)
				return source.copyChunks(t.Context(), store, nil)
			})
			require.ErrorIs(t, err, diskfile.ErrDiskFull)
			require.Equal(t, !isFullAtOpen, isOpen)
		})
	}
}
