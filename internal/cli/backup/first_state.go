package backup

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
	"github.com/rivenmoor/heptad/internal/storage/kvstore"
)

// ExportFirstState writes, as an export, the state with which the company's restored cluster has started. It derives
// that from the restore's source at sourcePath, for a cluster that has lost all its disks before its first backup.
func (c *Company) ExportFirstState(
	ctx context.Context, path, sourcePath string, progress Progress,
) (info Info, err error) {
	if err := checkAbsent(path); err != nil {
		return Info{}, err
	}
	source, previous, err := c.openRestoredSource(sourcePath)
	if err != nil {
		return Info{}, err
	}
	defer source.Close()
	err = datadir.UseTemporaryDirectory(c.directory, datadir.ReplayPrefix, func(storePath string) error {
		return c.useStore(storePath, c.genesis, func(_ *datadir.Directory, store *kvstore.Store) error {
			if err := source.copyInto(ctx, store, previous, progress); err != nil {
				return err
			}
			if err := state.ApplyRestore(store, c.genesis); err != nil {
				return err
			}
			info, err = c.writeExport(ctx, store, c.genesis.Epoch.MemberList, nil, path, progress)
			return err
		})
	})
	return info, err
}

// openRestoredSource opens a file of the cluster before the last restore, and returns that cluster's genesis record.
func (c *Company) openRestoredSource(path string) (*File, *membership.Genesis, error) {
	previous, err := c.loadPreviousGenesis()
	if err != nil {
		return nil, nil, err
	}
	source, err := Open(path, config.NewTrust(previous, c.genesis.Restore.Plan.Members))
	return source, previous, err
}

// loadPreviousGenesis returns the genesis record that switchCluster has archived at the last restore.
func (c *Company) loadPreviousGenesis() (*membership.Genesis, error) {
	directory, prefix := filepath.Dir(c.replica.GenesisFile), filepath.Base(c.replica.GenesisFile)+"."+archivePrefix
	files, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		if c.genesis.Restore == nil || !strings.HasPrefix(file.Name(), prefix) {
			continue
		}
		genesis, err := config.LoadGenesis(filepath.Join(directory, file.Name()))
		if err != nil || genesis.ClusterID == c.genesis.Restore.Plan.PreviousID {
			return genesis, err
		}
	}
	return nil, fmt.Errorf("%w: no file %s* in %s is of the cluster before the last restore",
		membership.ErrInvalidRestore, prefix, directory)
}
