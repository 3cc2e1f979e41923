package datadir

import (
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

// MarkUnreadable records that only read errors, which may end, are the cause of the MoveAside that follows it.
func MarkUnreadable(fileSystem vfs.FS, path string, cause error) error {
	return diskfile.WriteCorruptionMarker(fileSystem, fileSystem.PathJoin(path, currentDirectoryName, corruptionFileName), cause)
}

// FindReadableAgain returns the path of data that was moved aside for read errors and has none now, or "".
func FindReadableAgain(fileSystem vfs.FS, path string) string {
	for _, movedPath := range slices.Backward(listUnreadablePaths(fileSystem, path)) {
		if readAllFiles(fileSystem, movedPath) == nil {
			return movedPath
		}
	}
	return ""
}

// UnmarkUnreadable keeps FindReadableAgain from returning the data that a finished recovery has replaced.
func UnmarkUnreadable(fileSystem vfs.FS, path string) (err error) {
	for _, movedPath := range listUnreadablePaths(fileSystem, path) {
		err = errors.Join(err, removeMarker(fileSystem, movedPath, corruptionFileName))
	}
	return err
}

func listUnreadablePaths(fileSystem vfs.FS, path string) (movedPaths []string) {
	names, _ := fileSystem.List(path)
	slices.Sort(names)
	for _, name := range names {
		if strings.HasPrefix(name, movedPrefix) && diskfile.IsUnreadableMarker(fileSystem, fileSystem.PathJoin(path, name, corruptionFileName)) {
			movedPaths = append(movedPaths, fileSystem.PathJoin(path, name))
		}
	}
	return movedPaths
}

func removeMarker(fileSystem vfs.FS, directory, name string) error {
	err := fileSystem.Remove(fileSystem.PathJoin(directory, name))
	return errors.Join(err, diskfile.SyncDirectory(fileSystem, directory))
}

func readAllFiles(fileSystem vfs.FS, path string) error {
	if info, err := fileSystem.Stat(path); err != nil || !info.IsDir() {
		file, err := fileSystem.Open(path)
		if err != nil {
			return err
		}
		_, err = io.Copy(io.Discard, file)
		return errors.Join(err, file.Close())
	}
	names, err := fileSystem.List(path)
	for index := 0; err == nil && index < len(names); index++ {
		err = readAllFiles(fileSystem, fileSystem.PathJoin(path, names[index]))
	}
	return err
}

// PutBack exchanges the data of the closed data directory at path for the result of FindReadableAgain.
func PutBack(fileSystem vfs.FS, path, movedPath string) error {
	if _, err := MoveAside(fileSystem, path); err != nil {
		return err
	}
	current := fileSystem.PathJoin(path, currentDirectoryName)
	if err := diskfile.RenameDurably(fileSystem, movedPath, current); err != nil {
		return err
	}
	return removeMarker(fileSystem, current, corruptionFileName)
}
