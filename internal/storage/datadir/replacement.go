package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/storage/kvstore"
	"github.com/rivenmoor/heptad/internal/storage/wal"
)

// ErrEmptyDirectory reports a data directory that is missing or was never used.
var ErrEmptyDirectory = errors.New("data directory holds no data")

// CloneDirectory creates a data directory at outputPath with the WAL and the state of the closed one
// at path, but not its keys. The state files, which no later process changes, are hard links where possible.
// movedName is a result of ListMovedNames, or empty for the current data. Another owner's WAL is not read.
func CloneDirectory(fileSystem vfs.FS, path, movedName, outputPath string, owner Owner) error {
	source, output := fileSystem.PathJoin(path, cmp.Or(movedName, currentDirectoryName)), fileSystem.PathJoin(outputPath, currentDirectoryName)
	if _, err := fileSystem.Stat(source); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s", ErrEmptyDirectory, path)
	}
	lock, err := lockDirectory(fileSystem, path)
	if err != nil {
		return err
	}
	defer lock.Close()
	stored, version, err := inspectDirectory(fileSystem, path, cmp.Or(movedName, currentDirectoryName)).readOwner()
	if err != nil {
		return err
	}
	if err := checkOwner(stored, owner); err != nil {
		return err
	}
	for _, name := range []string{walDirectoryName, stateDirectoryName} {
		if err := fileSystem.MkdirAll(fileSystem.PathJoin(output, name), 0o700); err != nil {
			return err
		}
	}
	walPath := fileSystem.PathJoin(source, walDirectoryName)
	if err := wal.Clone(fileSystem, walPath, fileSystem.PathJoin(output, walDirectoryName)); err != nil {
		return err
	}
	if err := cloneState(fileSystem, source, output); err != nil {
		return err
	}
	return diskfile.OverwriteFile(fileSystem, fileSystem.PathJoin(output, ownerFileName), encodeOwner(owner, version))
}

func cloneState(fileSystem vfs.FS, source, output string) error {
	source, output = fileSystem.PathJoin(source, stateDirectoryName), fileSystem.PathJoin(output, stateDirectoryName)
	names, err := fileSystem.List(source)
	if err != nil {
		return err
	}
	for _, name := range names {
		cloneFile := vfs.Copy
		if kvstore.IsDataFile(name) {
			cloneFile = vfs.LinkOrCopy
		} else if strings.HasSuffix(name, diskfile.TemporarySuffix) {
			continue
		}
		if err := cloneFile(fileSystem, fileSystem.PathJoin(source, name), fileSystem.PathJoin(output, name)); err != nil {
			return err
		}
	}
	return nil
}

// ListMovedNames returns the subdirectories that MoveAside has created in the data directory at path.
func ListMovedNames(fileSystem vfs.FS, path string) ([]string, error) {
	names, err := fileSystem.List(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, movedPrefix) }), err
}

// HasKeyAfterMove reports whether the current data of the closed data directory at path holds publicKey, and the data
// of movedName a readable key, but neither that one nor a later generation. It would if the current data were a copy from before the move.
func HasKeyAfterMove(fileSystem vfs.FS, path, movedName string, publicKey []byte) bool {
	current := inspectDirectory(fileSystem, path, currentDirectoryName)
	key, _, err := current.readSigningKey(current.getKeyPath(publicKey))
	if err != nil {
		return false
	}
	moved := inspectDirectory(fileSystem, path, movedName)
	movedPaths, _, _ := moved.listKeyFiles() // The damage may include the keys.
	hasReadableKey := false
	for _, movedPath := range movedPaths {
		movedKey, _, err := moved.readSigningKey(movedPath)
		if movedPath == moved.getKeyPath(publicKey) || err == nil && movedKey.Generation > key.Generation {
			return false
		}
		hasReadableKey = hasReadableKey || err == nil
	}
	return hasReadableKey
}

// HasOnlyKeysBefore reports whether the data of movedName holds keys, which are all readable and precede generation.
func HasOnlyKeysBefore(fileSystem vfs.FS, path, movedName string, generation uint64) bool {
	moved := inspectDirectory(fileSystem, path, movedName)
	movedPaths, _, _ := moved.listKeyFiles() // The damage may include the keys.
	for _, movedPath := range movedPaths {
		key, _, err := moved.readSigningKey(movedPath)
		if err != nil || key.Generation >= generation {
			return false
		}
	}
	return len(movedPaths) > 0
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
