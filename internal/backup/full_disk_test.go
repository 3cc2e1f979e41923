package backup

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/datadir"
	"github.com/rivenmoor/heptad/internal/diskfile"
	"github.com/rivenmoor/heptad/internal/diskfile/disktest"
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
			directory, err := datadir.OpenDirectory(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFull.Load() && disktest.NeedsSpace(operation) {
					return syscall.ENOSPC
				}
				return nil
			})), "/data", datadir.Owner{ClusterID: f.genesis.ClusterID, Member: "org1"})
			require.NoError(t, err)
			defer directory.Close()
			isFull.Store(isFullAtOpen)
			store, err := directory.OpenTemporaryStore()
			if !isFullAtOpen {
				require.NoError(t, err)
				defer store.Close()
				isFull.Store(true)
				err = source.copyChunks(t.Context(), store, nil)
			}
			require.ErrorIs(t, err, diskfile.ErrDiskFull)
		})
	}
}
