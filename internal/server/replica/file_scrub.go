package replica

import (
	"context"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
)

const directoryScrubInterval = time.Minute

// scrubDirectory repairs the owner file and the key files periodically, and once more when ctx ends (C7).
func (r *replica) scrubDirectory(ctx context.Context, directory *datadir.Directory) {
	for isRunning := true; isRunning; {
		isRunning = retry.SleepFor(ctx, directoryScrubInterval)
		repairedPaths, err := directory.ScrubFiles()
		for _, path := range repairedPaths {
			r.monitor.logger.Warn("rewrote a damaged file from memory; check the disk", "path", path)
		}
		if err != nil {
			r.monitor.logger.Error("cannot verify or repair a file that the next start needs", "error", err)
		}
	}
}
