package backup

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/diskfile"
	"github.com/rivenmoor/heptad/internal/diskfile/disktest"
	"github.com/rivenmoor/heptad/internal/kvstore"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestOfflineCommandFailsOnFullDisk(t *testing.T) {
	f := loadFixture(t, wire.FormatVersion)
	source, err := f.OpenSource(f.backupPath)
	require.NoError(t, err)
	defer source.Close()
	var isFull atomic.Bool
	store, err := kvstore.Open(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && disktest.NeedsSpace(operation) {
			return syscall.ENOSPC
		}
		return nil
	})), "/", kvstore.Options{CorruptionMarkerPath: "/marker"})
	require.NoError(t, err)
	isFull.Store(true)
	require.ErrorIs(t, useUntilDiskIsFull(store, func() error { return source.copyChunks(t.Context(), store, nil) }), diskfile.ErrDiskFull)
}
