package replica

import (
	"context"
	"errors"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

const directoryScrubInterval = time.Minute

// damagedFileCounter counts damage to the WAL, the key files and the owner file.
const damagedFileCounter = "disk.damaged_files"

// scrubDirectory repairs the WAL, the owner file and the key files periodically, and once more when ctx ends (C7).
func (r *replica) scrubDirectory(ctx context.Context, d *disk) {
	for isRunning := true; isRunning; {
		isRunning = retry.SleepFor(ctx, directoryScrubInterval)
		r.repairFiles(d, d.wal.Scrub())
	}
}

// repairFiles scrubs the owner file and the key files, and reports their damage and that of the WAL. walErr is the
// result of the WAL's scrub.
func (r *replica) repairFiles(d *disk, walErr error) {
	damagedPaths, err := d.directory.ScrubFiles()
	for _, path := range append(damagedPaths, d.wal.TakeRepairedPaths()...) {
		r.monitor.incrementCounter(damagedFileCounter)
		r.monitor.logger.Warn("a damaged file is rewritten; check the disk", "rule", "C7", "path", path)
	}
	if err = errors.Join(err, walErr); err != nil {
		r.monitor.logger.Error("cannot verify or repair a file that the next start needs", "error", err)
	}
	isUnrepaired := errors.Is(walErr, diskfile.ErrCorrupt)
	if isUnrepaired {
		r.monitor.incrementCounter(damagedFileCounter)
	}
	r.isWALDamaged.Store(isUnrepaired)
}
