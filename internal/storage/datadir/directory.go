// Package datadir is a replica's data directory: its lock, its owner, its signing keys and the locations
// of the WAL and the state store. docs/internals/storage.md describes the layout.
package datadir

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/storage/kvstore"
	"github.com/rivenmoor/heptad/internal/storage/wal"
	"github.com/rivenmoor/heptad/internal/wire"
)

// All data is under one subdirectory, so that one rename moves it aside even if the data directory
// is a mount point.
const (
	lockFileName            = "LOCK"
	currentDirectoryName    = "current"
	ownerFileName           = "OWNER"
	keyDirectoryName        = "keys"
	walDirectoryName        = "wal"
	stateDirectoryName      = "state"
	auditSpoolDirectoryName = "audit-spool"
	movedPrefix             = "corrupt-"
	corruptionFileName      = "CORRUPT"

	ownerMagic = "HEPTADOW"
	// ownerVersion keeps out the builds before rules.Base, which would misread the WAL's blocks. Later builds refuse a
	// block whose rules they lack, so they share a directory until the cluster switches.
	ownerVersion = uint32(rules.Base)
)

var (
	// ErrLocked reports a data directory that is already open.
	ErrLocked = errors.New("data directory is in use")
	// ErrWrongOwner reports a data directory of another cluster or member.
	ErrWrongOwner = errors.New("data directory belongs to another replica")
)

// Owner identifies the replica that a data directory belongs to.
type Owner struct {
	ClusterID wire.Digest
	// Member is the member's name.
	Member string
}

// Directory is a locked data directory.
type Directory struct {
	fileSystem vfs.FS
	// path is that of the subdirectory with the current data.
	path  string
	lock  io.Closer
	owner Owner
	// version is that of the owner file.
	version uint32

	// fileMutex guards the owner file, the key files and fileContents, which has their correct contents by path.
	fileMutex    sync.Mutex
	fileContents map[string][]byte
	// damagedPaths has the damage that the next ScrubFiles returns, and unerasedPaths the copies of retired keys whose
	// erasure it repeats. fileMutex guards both.
	damagedPaths, unerasedPaths []string
}

// OpenDirectory locks the data directory at path. It creates a missing or empty one for owner, and
// refuses one that belongs to anyone else.
func OpenDirectory(fileSystem vfs.FS, path string, owner Owner) (*Directory, error) {
	path = filepath.Clean(path)
	if err := diskfile.CreateDirectory(fileSystem, path); err != nil {
		return nil, fmt.Errorf("create data directory %s: %w", path, err)
	}
	lock, err := lockDirectory(fileSystem, path)
	if err != nil {
		return nil, err
	}
	directory := &Directory{fileSystem: fileSystem, path: fileSystem.PathJoin(path, currentDirectoryName), lock: lock, owner: owner}
	directory.fileContents = map[string][]byte{}
	if err := directory.initializeLayout(owner); err != nil {
		return nil, errors.Join(fmt.Errorf("open data directory %s: %w", path, err), lock.Close())
	}
	return directory, nil
}

func lockDirectory(fileSystem vfs.FS, path string) (io.Closer, error) {
	lock, err := fileSystem.Lock(fileSystem.PathJoin(path, lockFileName))
	if _, isOpenError := errors.AsType[*fs.PathError](err); isOpenError {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: path=%s: %w", ErrLocked, path, err)
	}
	return lock, nil
}

func (d *Directory) joinPath(names ...string) string {
	return d.fileSystem.PathJoin(append([]string{d.path}, names...)...)
}

func (d *Directory) initializeLayout(owner Owner) error {
	if err := diskfile.CreateDirectory(d.fileSystem, d.path); err != nil {
		return err
	}
	if err := d.pinOwner(owner); err != nil {
		return err
	}
	for _, name := range []string{keyDirectoryName, walDirectoryName, stateDirectoryName} {
		if err := diskfile.CreateDirectory(d.fileSystem, d.joinPath(name)); err != nil {
			return err
		}
	}
	// A killed process may have left these entries unsynced.
	return errors.Join(diskfile.SyncDirectory(d.fileSystem, d.path), diskfile.SyncDirectory(d.fileSystem, d.fileSystem.PathDir(d.path)))
}

func (d *Directory) pinOwner(owner Owner) error {
	stored, version, err := d.readOwner()
	if errors.Is(err, fs.ErrNotExist) {
		names, err := d.fileSystem.List(d.path)
		if err != nil {
			return err
		}
		if slices.Contains(names, walDirectoryName) {
			return fmt.Errorf("%w: %s is missing", diskfile.ErrCorrupt, ownerFileName)
		}
		return d.UpgradeFormat()
	} else if err != nil {
		return err
	}
	d.version = version
	if err := checkOwner(stored, owner); err != nil {
		return err
	}
	d.fileContents[d.joinPath(ownerFileName)] = encodeOwner(owner, version)
	return nil
}

func checkOwner(stored, expected Owner) error {
	if stored != expected {
		return fmt.Errorf("%w: it has member=%q cluster=%s, expected member=%q cluster=%s",
			ErrWrongOwner, stored.Member, stored.ClusterID, expected.Member, expected.ClusterID)
	}
	return nil
}

func encodeOwner(owner Owner, version uint32) []byte {
	return diskfile.EncodeEnvelope(ownerMagic, version, append(owner.ClusterID[:], owner.Member...))
}

func (d *Directory) readOwner() (owner Owner, version uint32, err error) {
	_, err = d.readMirroredFile(d.joinPath(ownerFileName), func(content []byte) (err error) {
		owner, version, err = decodeOwner(content)
		return err
	})
	return owner, version, err
}

func decodeOwner(data []byte) (Owner, uint32, error) {
	payload, version, _, err := diskfile.DecodeEnvelopeUpTo(ownerMagic, ownerVersion, data)
	if err != nil {
		return Owner{}, 0, fmt.Errorf("%s: %w", ownerFileName, err)
	}
	if len(payload) < len(wire.Digest{}) {
		return Owner{}, 0, fmt.Errorf("%w: %s has %d payload bytes", diskfile.ErrCorrupt, ownerFileName, len(payload))
	}
	return Owner{ClusterID: wire.Digest(payload), Member: string(payload[len(wire.Digest{}):])}, version, nil
}

// inspectDirectory returns the subdirectory name of the data directory at path for reads, without its lock.
func inspectDirectory(fileSystem vfs.FS, path, name string) *Directory {
	return &Directory{fileSystem: fileSystem, path: fileSystem.PathJoin(path, name)}
}

// ReadClusterID returns the cluster that the current data of the data directory at path belongs to.
func ReadClusterID(fileSystem vfs.FS, path string) (wire.Digest, error) {
	owner, _, err := inspectDirectory(fileSystem, path, currentDirectoryName).readOwner()
	return owner.ClusterID, err
}

// UpgradeFormat makes earlier releases refuse the directory. It must precede the first record of this build.
func (d *Directory) UpgradeFormat() error {
	if d.version == ownerVersion {
		return nil
	}
	d.fileMutex.Lock()
	defer d.fileMutex.Unlock()
	if err := d.writeMirroredFile(d.joinPath(ownerFileName), encodeOwner(d.owner, ownerVersion)); err != nil {
		return err
	}
	d.version = ownerVersion
	return nil
}

// OpenWAL is wal.Open on this directory's WAL.
func (d *Directory) OpenWAL() (*wal.WAL, []*wire.Record, error) {
	return wal.Open(d.fileSystem, d.joinPath(walDirectoryName))
}

// OpenStore is kvstore.Open on this directory's state store. logger may be nil.
func (d *Directory) OpenStore(logger *slog.Logger) (*kvstore.Store, error) {
	options := kvstore.Options{Logger: logger, KeepsEarlierVersions: true}
	return kvstore.Open(d.fileSystem, d.joinPath(stateDirectoryName), options)
}

// OpenTemporaryStore is OpenStore for an offline command's copy, whose writes fail on a full disk.
func (d *Directory) OpenTemporaryStore() (*kvstore.Store, error) {
	return kvstore.Open(d.fileSystem, d.joinPath(stateDirectoryName), kvstore.Options{IsTemporary: true})
}

// GetAuditSpoolPath returns the value for auditlog.Options.SpoolDirectory.
func (d *Directory) GetAuditSpoolPath() string { return d.joinPath(auditSpoolDirectoryName) }

// Close unlocks the directory. Its WAL and Store must be closed first.
func (d *Directory) Close() error { return d.lock.Close() }

// MoveAside atomically moves all data of the closed data directory at path to a new subdirectory,
// whose path it returns. It deletes no data. The next OpenDirectory finds an empty disk.
func MoveAside(fileSystem vfs.FS, path string) (string, error) {
	lock, err := lockDirectory(fileSystem, path)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	names, err := fileSystem.List(path)
	if err != nil {
		return "", err
	}
	current := fileSystem.PathJoin(path, currentDirectoryName)
	if _, err := fileSystem.Stat(fileSystem.PathJoin(current, recoveryFileName)); !errors.Is(err, fs.ErrNotExist) {
		if err := removeMarker(fileSystem, current, recoveryFileName); err != nil {
			return "", err
		}
	}
	for number := 1; ; number++ {
		if name := fmt.Sprint(movedPrefix, number); !slices.Contains(names, name) {
			movedPath := fileSystem.PathJoin(path, name)
			return movedPath, diskfile.RenameDurably(fileSystem, current, movedPath)
		}
	}
}
