package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/diskfile"
	"github.com/rivenmoor/heptad/internal/kvstore"
)

// ErrEmptyDirectory reports a data directory that is missing or was never used.
var ErrEmptyDirectory = errors.New("data directory holds no data")

// CloneDirectory creates a data directory at outputPath with the WAL and the state of the closed one
// at path, but not its keys. The state files, which no later process changes, are hard links where possible.
func CloneDirectory(fileSystem vfs.FS, path, outputPath string) error {
	source, output := fileSystem.PathJoin(path, currentDirectoryName), fileSystem.PathJoin(outputPath, currentDirectoryName)
	if _, err := fileSystem.Stat(source); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s", ErrEmptyDirectory, path)
	}
	lock, err := lockDirectory(fileSystem, path)
	if err != nil {
		return err
	}
	defer lock.Close()
	for _, directoryName := range []string{walDirectoryName, stateDirectoryName} {
		names, err := fileSystem.List(fileSystem.PathJoin(source, directoryName))
		if err = errors.Join(err, fileSystem.MkdirAll(fileSystem.PathJoin(output, directoryName), 0o700)); err != nil {
			return err
		}
		for _, name := range names {
			cloneFile := vfs.Copy
			if kvstore.IsDataFile(name) {
				cloneFile = vfs.LinkOrCopy
			} else if strings.HasSuffix(name, diskfile.TemporarySuffix) {
				continue
			}
			if err := cloneFile(fileSystem, fileSystem.PathJoin(source, directoryName, name), fileSystem.PathJoin(output, directoryName, name)); err != nil {
				return err
			}
		}
	}
	return vfs.Copy(fileSystem, fileSystem.PathJoin(source, ownerFileName), fileSystem.PathJoin(output, ownerFileName))
}

// ReplaceDirectory gives the closed data directory at path the data of the closed one at
// replacementPath, and moves its own data, if any, to archivePath. All are on one file system.
func ReplaceDirectory(fileSystem vfs.FS, path, replacementPath, archivePath string) error {
	lock, err := lockDirectory(fileSystem, path)
	if err != nil {
		return err
	}
	defer lock.Close()
	current := fileSystem.PathJoin(path, currentDirectoryName)
	if _, err := fileSystem.Stat(current); !errors.Is(err, fs.ErrNotExist) {
		if err := diskfile.RenameDurably(fileSystem, current, archivePath); err != nil {
			return err
		}
	}
	return diskfile.RenameDurably(fileSystem, fileSystem.PathJoin(replacementPath, currentDirectoryName), current)
}

// CheckUnlocked returns ErrLocked if a process uses the replica's or issuer's data directory at path.
func CheckUnlocked(fileSystem vfs.FS, path string) error {
	lock, err := lockDirectory(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return lock.Close()
}
