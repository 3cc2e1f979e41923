package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/base/runtimeconfig"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/storage/kvstore"
	"github.com/rivenmoor/heptad/internal/storage/wal"
)

const movedDataInterval = 3 * time.Second

// disk is the open data directory.
type disk struct {
	fileSystem vfs.FS
	directory  *datadir.Directory
	wal        *wal.WAL
	store      *kvstore.Store
	// closeStore may be called early, to end the jobs that wait for disk space.
	closeStore func() error
	preloader  sync.WaitGroup
	// movedNames and loadedKeys hold the moved data and the public keys that the directory had when it was opened.
	movedNames []string
	loadedKeys map[string]bool
}

func (d *disk) close() error {
	var err error
	if d.store != nil {
		err = d.closeStore()
		d.preloader.Wait()
	}
	if d.wal != nil {
		err = errors.Join(err, d.wal.Close())
	}
	_ = d.directory.GetLogSpill().RemoveAllSegments() // The next start repeats this, and reports a failure.
	return errors.Join(err, d.directory.Close())
}

// openNode opens the disk and replays it into r.node. A corrupt disk is moved aside, never deleted,
// and the node recovers on an empty one (C5).
func (r *replica) openNode(settings *config.Replica, dependencies Dependencies) (*disk, error) {
	position := r.issuerPosition.Load()
	limits := node.DefaultLimits()
	limits.RetainedLogBytes = cmp.Or(int(settings.RetainedLogBytes), limits.RetainedLogBytes)
	limits.SegmentBytes = cmp.Or(int(settings.SegmentBytes), limits.SegmentBytes)
	nodeConfig := node.Config{
		Genesis: r.genesis, Self: r.self, TrustedMembers: r.members.Load(), Verifier: r.verifier, Limits: limits,
		IssuerPosition: position.Position, IsIssuerPositionIncomplete: position.isIncomplete,
		PauseCheckpoint: pauseCheckpoint, CoreCount: getCoreCount(),
	}
	nodeConfig.Scrub = node.DefaultScrubPace()
	nodeConfig.IsSaturated = func() bool { return r.workers != nil && r.workers.isSaturated(time.Now()) }
	d, err := r.openOrMoveAside(settings, dependencies, nodeConfig)
	if err != nil {
		return nil, err
	}
	status := r.node.GetStatus(time.Now())
	if !status.IsRecovering || status.IsAwaitingIssuers || status.Damage.IsRebuilding {
		return d, nil
	}
	// More than f recoveries halt the cluster, so a disk whose read errors have ended takes over again (C5).
	movedPath := datadir.FindReadableAgain(dependencies.FileSystem, settings.DataDirectory)
	if movedPath == "" {
		return d, nil
	}
	r.node.Close()
	if err := d.close(); err != nil {
		return nil, err
	}
	if err := datadir.PutBack(dependencies.FileSystem, settings.DataDirectory, movedPath); err != nil {
		return nil, fmt.Errorf("put %s back: %w", movedPath, err)
	}
	r.monitor.logWarning("the data that was moved aside is readable again and was put back", "moved_path", movedPath)
	return r.openOrMoveAside(settings, dependencies, nodeConfig)
}

func (r *replica) openOrMoveAside(settings *config.Replica, dependencies Dependencies, nodeConfig node.Config) (*disk, error) {
	d, err := r.openNodeOnce(settings, dependencies, nodeConfig)
	if !errors.Is(err, diskfile.ErrCorrupt) && !errors.Is(err, node.ErrCorruptLog) {
		return d, err
	}
	if errors.Is(err, diskfile.ErrUnreadable) { // Without the marker, intact data would never be put back.
		if markErr := datadir.MarkUnreadable(dependencies.FileSystem, settings.DataDirectory, err); markErr != nil {
			return nil, fmt.Errorf("%w; marking it as unreadable failed: %w", err, markErr)
		}
	}
	movedPath, moveErr := datadir.MoveAside(dependencies.FileSystem, settings.DataDirectory)
	if moveErr != nil {
		return nil, fmt.Errorf("%w; moving it aside failed: %w", err, moveErr)
	}
	r.monitor.logWarning("the disk is corrupt and was moved aside; the replica recovers from its peers", "moved_path", movedPath, "error", err)
	r.monitor.incrementCounter(damagedFileCounter)
	nodeConfig.IsDiskDamaged = true
	return r.openNodeOnce(settings, dependencies, nodeConfig)
}

// watchMovedData stops a replica whose recovery has no quorum once its next start can put its own data back.
func (r *replica) watchMovedData(ctx context.Context, fileSystem vfs.FS, path string) error {
	for retry.SleepFor(ctx, movedDataInterval) {
		status, err := r.getNodeStatus(ctx)
		if err != nil || status.Damage.IsRebuilding {
			break
		}
		if !status.IsRecovering || status.IsAwaitingIssuers {
			if err := datadir.UnmarkUnreadable(fileSystem, path); err != nil {
				r.monitor.logWarning("cannot remove the marker of data that was moved aside", "error", err)
			}
			break
		}
		if status.IsStalled && !status.IsFetchingSnapshot && datadir.FindReadableAgain(fileSystem, path) != "" {
			return errors.New("the data that was moved aside is readable again; start the replica again to use it")
		}
	}
	return nil
}

func (r *replica) openNodeOnce(settings *config.Replica, dependencies Dependencies, nodeConfig node.Config) (_ *disk, err error) {
	directory, err := datadir.OpenDirectory(dependencies.FileSystem, settings.DataDirectory, datadir.Owner{ClusterID: r.genesis.ClusterID, Member: settings.Company})
	if err != nil {
		return nil, err
	}
	d := &disk{fileSystem: dependencies.FileSystem, directory: directory}
	defer func() {
		if err != nil {
			err = errors.Join(err, d.close())
		}
	}()
	if err = directory.UpgradeFormat(); err != nil {
		return nil, err
	}
	if err := datadir.RemoveAbandonedDirectories(dependencies.FileSystem, settings.DataDirectory); err != nil {
		r.monitor.logWarning("cannot delete the copy of the state that a killed command has left", "error", err)
	}
	if err := directory.GetLogSpill().RemoveAllSegments(); err != nil {
		r.monitor.logWarning("cannot delete the spilled log of the previous process", "error", err)
	}
	if nodeConfig.Keys, err = loadSigningKeys(directory); err != nil {
		return nil, err
	}
	d.loadedKeys = map[string]bool{}
	for _, key := range nodeConfig.Keys {
		d.loadedKeys[string(key.Signer.GetPublicKey())] = true
	}
	if d.movedNames, err = datadir.ListMovedNames(dependencies.FileSystem, settings.DataDirectory); err != nil {
		return nil, err
	}
	if d.wal, nodeConfig.Records, err = directory.OpenWAL(); err != nil {
		return nil, err
	}
	r.repairFiles(d, nil)
	if d.store, err = directory.OpenStore(r.monitor.logger); err != nil {
		return nil, err
	}
	d.closeStore = sync.OnceValue(d.store.Close)
	d.preloader.Go(func() { d.store.PreloadValues(runtimeconfig.GetMemoryBytes() / 2) })
	nodeConfig.Store, nodeConfig.LogSpill = d.store, directory.GetLogSpill()
	if r.node, err = dependencies.OpenNode(nodeConfig, time.Now()); err != nil {
		return nil, err
	}
	r.walWriter = newWALWriter(d.wal, r)
	return d, nil
}

// pauseCheckpoint sleeps for duration, or only yields the processor if that is 0.
func pauseCheckpoint(duration time.Duration) {
	if duration == 0 {
		runtime.Gosched()
	} else {
		time.Sleep(duration)
	}
}
