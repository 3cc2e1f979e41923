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
// movedName is a result of ListMovedNames, or empty for the current data.
func CloneDirectory(fileSystem vfs.FS, path, movedName, outputPath string) error {
	source, output := fileSystem.PathJoin(path, cmp.Or(movedName, currentDirectoryName)), fileSystem.PathJoin(outputPath, currentDirectoryName)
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
			} else if wal.IsMirror(name) {
				cloneFile = copyMirror
			} else if strings.HasSuffix(name, diskfile.TemporarySuffix) {
				continue
			}
			if err := cloneFile(fileSystem, fileSystem.PathJoin(source, directoryName, name), fileSystem.PathJoin(output, directoryName, name)); err != nil {
				return err
			}
		}
	}
	owner, version, err := inspectDirectory(fileSystem, path, cmp.Or(movedName, currentDirectoryName)).readOwner()
	if err != nil {
		return err
	}
	return diskfile.OverwriteFile(fileSystem, fileSystem.PathJoin(output, ownerFileName), encodeOwner(owner, version))
}

// copyMirror ignores errors, because a mirror may be incomplete, and its segment is usually intact.
func copyMirror(fileSystem vfs.FS, path, outputPath string) error {
	_ = vfs.Copy(fileSystem, path, outputPath)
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
