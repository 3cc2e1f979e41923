package byzantine

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const slowSyncDuration = 100 * time.Millisecond

// slowDisk delays the syncs of a file system while isSlow is set.
type slowDisk struct {
	isSlow           atomic.Bool
	delayedSyncCount atomic.Int64
}

func (d *slowDisk) wrapFileSystem(fileSystem vfs.FS) vfs.FS {
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
		if isSync && d.isSlow.Load() {
			d.delayedSyncCount.Add(1)
			time.Sleep(slowSyncDuration)
		}
		return nil
	}))
}

// setSlow returns the syncs that were delayed since its previous call.
func (d *slowDisk) setSlow(isSlow bool) Outcome {
	d.isSlow.Store(isSlow)
	return Outcome{EffectCount: int(d.delayedSyncCount.Swap(0))}
}
