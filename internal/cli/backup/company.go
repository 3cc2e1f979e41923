package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/storage/kvstore"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Company is a company's directory, in the layout of package provisioning.
type Company struct {
	directory string
	replica   *config.Replica
	genesis   *membership.Genesis
	trust     *config.Trust
	// sourceSuspensions are those in the source that Apply has read.
	sourceSuspensions []*wire.TrustChange
	// storeFileSystem holds the data directories that useStore opens.
	storeFileSystem vfs.FS
}

// DiskOptions says which losses from its replica's data directory the company accepts.
type DiskOptions struct {
	// SkipsOwnDisk accepts the loss of all that only the data directory holds.
	SkipsOwnDisk bool
	// DiscardsLaterWrites accepts the loss of the writes after the source.
	DiscardsLaterWrites bool
}

// LoadCompany reads the configuration of the replica in a company's directory.
func LoadCompany(directory string) (company *Company, err error) {
	company = &Company{directory: directory, storeFileSystem: vfs.Default}
	if company.replica, err = config.LoadReplica(filepath.Join(directory, provisioning.ReplicaConfigFile)); err != nil {
		return nil, err
	}
	if company.genesis, err = config.LoadGenesis(company.replica.GenesisFile); err != nil {
		return nil, err
	}
	if company.trust, err = config.LoadTrust(company.getTrustPath()); err != nil {
		return nil, err
	}
	if err := company.adoptTrustCopies(); err != nil {
		return nil, err
	}
	return company, nil
}

// adoptTrustCopies adopts the member lists in the directory's trust files of the trusted cluster.
func (c *Company) adoptTrustCopies() error {
	for _, name := range []string{provisioning.TrustFile, provisioning.ReplicaTrustCopyFile, provisioning.IssuerTrustCopyFile} {
		path := filepath.Join(c.directory, name)
		trust, err := config.LoadTrust(path)
		if err == nil && trust.ClusterID == c.trust.ClusterID {
			err = c.adoptMembers(trust.Members, path)
		}
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

// adoptMembers keeps the later of the known member list and the one at path.
func (c *Company) adoptMembers(members *membership.MemberList, path string) error {
	if members.Includes(c.trust.Members) {
		c.trust.Members = members
	} else if !c.trust.Members.Includes(members) {
		return fmt.Errorf("%w: member list version %d in %s conflicts with version %d, which this company knows too",
			membership.ErrInvalidRestore, members.Version, path, c.trust.Members.Version)
	}
	return nil
}

// HasAddedIssuers reports whether the replica uses issuers besides the one in the company's directory.
func (c *Company) HasAddedIssuers() bool { return len(c.replica.IssuerAddress) > 1 }

func (c *Company) getTrustPath() string {
	if c.replica.TrustFile != "" {
		return c.replica.TrustFile
	}
	return filepath.Join(c.directory, provisioning.TrustFile)
}

// Export writes the stopped replica's state to a new file without a certificate: its checkpoint plus
// the decisions in its WAL up to sequence. With mvcc.Latest, the file also holds the locked blocks,
// and unreadable data that may have a later history is an error.
func (c *Company) Export(ctx context.Context, path string, sequence uint64, progress Progress) (Info, error) {
	if err := checkAbsent(path); err != nil {
		return Info{}, err
	}
	movedName, movedErr := c.selectMovedData()
	if movedErr != nil && sequence == mvcc.Latest {
		return Info{}, movedErr
	}
	info, err := c.exportData(ctx, movedName, path, sequence, progress)
	if err != nil && movedName != "" {
		movedPath := filepath.Join(c.replica.DataDirectory, movedName)
		if errors.Is(err, diskfile.ErrCorrupt) { // The selection has not read every value.
			err = newUnreadableDataError(movedPath, err)
		} else {
			err = fmt.Errorf("%s: %w", movedPath, err)
		}
		if sequence != mvcc.Latest { // All data that reproduces sequence gives the same state.
			movedErr = errors.Join(movedErr, err)
			info, err = c.exportData(ctx, "", path, sequence, progress)
		}
	}
	if err != nil {
		return Info{}, errors.Join(movedErr, err)
	}
	return info, nil
}

func (c *Company) exportData(ctx context.Context, movedName, path string, sequence uint64, progress Progress) (info Info, err error) {
	err = c.useDiskState(movedName, sequence, func(disk *diskState) error {
		info, err = c.writeExport(ctx, disk.store, disk.history.Members, disk.Tail, path, progress)
		return err
	})
	return info, err
}

func (c *Company) writeExport(
	ctx context.Context, store mvcc.Store, members *membership.MemberList, tail *wire.LogTail, path string,
	progress Progress,
) (info Info, err error) {
	// The trust file may already be that of the restored cluster.
	trust := config.NewTrust(c.genesis, members)
	err = useCheckpoint(store, func(snapshot *mvcc.Snapshot) (err error) {
		header := &wire.BackupHeader{Manifest: snapshot.ReadManifest(), Tail: tail}
		info, err = writeFile(ctx, path, header, trust, snapshot.ReadChunk, progress)
		return err
	})
	return info, err
}

// diskState is a replayed clone of the data directory. The checkpoint of store is its last decision.
type diskState struct {
	*node.DiskHistory
	history history
	store   mvcc.Store
	records []*wire.Record
}

// useOwnDisk adopts the member list on the company's disk. It passes nil if that is skipped or empty.
// It reports unreadable data that was moved aside after it has passed the readable data to use.
func (c *Company) useOwnDisk(isSkipped bool, use func(*diskState) error) error {
	if isSkipped {
		return use(nil)
	}
	movedName, movedErr := c.selectMovedData()
	if movedErr != nil {
		movedErr = fmt.Errorf("%w; --skip-own-disk skips all of data_directory", movedErr)
	}
	isRead := false
	err := c.useDiskState(movedName, mvcc.Latest, func(disk *diskState) error {
		if err := c.adoptMembers(disk.history.Members, c.replica.DataDirectory); err != nil {
			return err
		}
		isRead = true
		return use(disk)
	})
	switch {
	case isRead:
		return cmp.Or(err, movedErr)
	case errors.Is(err, datadir.ErrEmptyDirectory):
		return cmp.Or(use(nil), movedErr)
	default:
		return fmt.Errorf("read data_directory (stop the replica; --skip-own-disk skips a damaged one): %w", err)
	}
}

// useDiskState replays a clone of the data directory, so the original stays as it is. An empty movedName selects the current data.
func (c *Company) useDiskState(movedName string, sequence uint64, use func(*diskState) error) error {
	path := c.replica.DataDirectory
	if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w: %s", datadir.ErrEmptyDirectory, path)
	}
	return datadir.UseTemporaryDirectory(path, datadir.ReplayPrefix, func(clonePath string) error {
		owner := datadir.Owner{ClusterID: c.genesis.ClusterID, Member: c.replica.Company}
		if err := datadir.CloneDirectory(vfs.Default, path, movedName, clonePath, owner); err != nil {
			return err
		}
		return c.replayClone(clonePath, sequence, use)
	})
}

func (c *Company) replayClone(clonePath string, sequence uint64, use func(*diskState) error) error {
	return c.useStore(clonePath, c.genesis, func(directory *datadir.Directory, store *kvstore.Store) error {
		wal, records, err := directory.OpenWAL()
		if err != nil {
			return err
		}
		if err := wal.Close(); err != nil {
			return err
		}
		disk := &diskState{store: store, records: records}
		if disk.DiskHistory, err = node.ReplayDisk(c.genesis, store, records, sequence); err != nil {
			return err
		}
		err = useCheckpoint(store, func(snapshot *mvcc.Snapshot) error {
			summary, err := state.ReadSummary(snapshot)
			if err == nil {
				disk.history, err = verifyHistory(summary, disk.Tail)
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("%s: %w", c.replica.DataDirectory, err)
		}
		return use(disk)
	})
}

func useCheckpoint(store mvcc.Store, use func(*mvcc.Snapshot) error) error {
	database, err := mvcc.Open(store)
	if err != nil {
		return err
	}
	defer database.Close()
	snapshot := database.OpenDurableSnapshot()
	if snapshot == nil {
		return datadir.ErrEmptyDirectory
	}
	defer snapshot.Release()
	return use(snapshot)
}

// useLockedDisk passes the disk's state after its locked blocks. It can be called once per disk.
func (c *Company) useLockedDisk(disk *diskState, use func(mvcc.Reader) error) error {
	if err := state.AdvanceCheckpoint(disk.store, c.genesis, disk.history.lockedBlocks); err != nil {
		return err
	}
	return useCheckpoint(disk.store, func(snapshot *mvcc.Snapshot) error { return use(snapshot) })
}

// useLockedState passes the file's state after its locked blocks, for which it may need a temporary copy.
func (c *Company) useLockedState(
	ctx context.Context, file *File, genesis *membership.Genesis, use func(mvcc.Reader) error,
) error {
	if file.history.findLastLockedWrite() == nil {
		return use(file.GetReader())
	}
	return datadir.UseTemporaryDirectory(c.directory, datadir.ReplayPrefix, func(path string) error {
		return c.useStore(path, c.genesis, func(_ *datadir.Directory, store *kvstore.Store) error {
			if err := file.copyInto(ctx, store, genesis, nil); err != nil {
				return err
			}
			return useCheckpoint(store, func(snapshot *mvcc.Snapshot) error { return use(snapshot) })
		})
	})
}

func (c *Company) useStore(path string, genesis *membership.Genesis, use func(*datadir.Directory, *kvstore.Store) error) (err error) {
	directory, err := datadir.OpenDirectory(c.storeFileSystem, path, datadir.Owner{ClusterID: genesis.ClusterID, Member: c.replica.Company})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	store, err := directory.OpenTemporaryStore()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	return use(directory, store)
}
