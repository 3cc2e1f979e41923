package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/datadir"
	"github.com/rivenmoor/heptad/internal/kvstore"
	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/node"
	"github.com/rivenmoor/heptad/internal/provisioning"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Company is a company's directory, in the layout of package provisioning.
type Company struct {
	directory string
	replica   *config.Replica
	genesis   *membership.Genesis
	trust     *config.Trust
}

// LoadCompany reads the configuration of the replica in a company's directory.
func LoadCompany(directory string) (company *Company, err error) {
	company = &Company{directory: directory}
	if company.replica, err = config.LoadReplica(filepath.Join(directory, provisioning.ReplicaConfigFile)); err != nil {
		return nil, err
	}
	if company.genesis, err = config.LoadGenesis(company.replica.GenesisFile); err != nil {
		return nil, err
	}
	company.trust, err = config.LoadTrust(company.getTrustPath())
	return company, err
}

func (c *Company) getTrustPath() string {
	if c.replica.TrustFile != "" {
		return c.replica.TrustFile
	}
	return filepath.Join(c.directory, provisioning.TrustFile)
}

// Export writes the stopped replica's state to a new file without a certificate: its checkpoint plus
// the decisions in its WAL up to sequence, which may be mvcc.Latest.
func (c *Company) Export(ctx context.Context, path string, sequence uint64, progress Progress) (info Info, err error) {
	if err := checkAbsent(path); err != nil {
		return Info{}, err
	}
	err = c.useDiskState(sequence, func(snapshot *mvcc.Snapshot) (err error) {
		info, err = writeFile(ctx, path, &wire.BackupHeader{Manifest: snapshot.ReadManifest()}, c.trust, snapshot.ReadChunk, progress)
		return err
	})
	return info, err
}

// useDiskState replays a clone of the data directory, so the original stays as it is.
func (c *Company) useDiskState(sequence uint64, use func(*mvcc.Snapshot) error) (err error) {
	path := c.replica.DataDirectory
	clonePath, err := os.MkdirTemp(path, "replay-")
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w: %s", datadir.ErrEmptyDirectory, path)
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(clonePath)) }()
	if err := datadir.CloneDirectory(vfs.Default, path, clonePath); err != nil {
		return err
	}
	return c.useStore(clonePath, c.genesis, func(directory *datadir.Directory, store *kvstore.Store) error {
		wal, records, err := directory.OpenWAL()
		if err != nil {
			return err
		}
		if err := wal.Close(); err != nil {
			return err
		}
		snapshot, err := node.ReplayDisk(c.genesis, store, records, sequence)
		if err != nil {
			return err
		}
		if snapshot == nil {
			return fmt.Errorf("%w: %s", datadir.ErrEmptyDirectory, path)
		}
		defer snapshot.Release()
		return use(snapshot)
	})
}

func (c *Company) useStore(path string, genesis *membership.Genesis, use func(*datadir.Directory, *kvstore.Store) error) (err error) {
	directory, err := datadir.OpenDirectory(vfs.Default, path, datadir.Owner{ClusterID: genesis.ClusterID, Member: c.replica.Company})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	store, err := directory.OpenStore(slog.Default())
	if err != nil {
		return err
	}
	return errors.Join(use(directory, store), store.Close())
}
