package replica

import (
	"context"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
)

// markMovedData waits until a key that this replica has generated since its start is in force, and records that in the
// data that was moved aside before. Offline commands then need not read that data.
func (r *replica) markMovedData(ctx context.Context, d *disk, path string) {
	if len(d.movedNames) == 0 {
		return
	}
	for isRunning := true; isRunning; {
		isRunning = retry.SleepFor(ctx, movedDataInterval)
		serving := r.node.GetServingState()
		key := serving.ActiveKey
		if key == nil || key.IsInterim || d.loadedKeys[string(key.Signer.GetPublicKey())] {
			continue
		}
		err := datadir.MarkRecovered(d.fileSystem, path, d.movedNames, r.genesis.ClusterID, serving.Epoch.ParentSequence)
		if err != nil {
			r.monitor.logWarning("cannot mark the data that was moved aside as recovered", "error", err)
		}
		return
	}
}
