package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The prefixes of the directories in which offline commands keep a copy of the state.
const (
	ReplayPrefix  = "replay-"
	StagingPrefix = "restore-staging-"
)

// markerFileName distinguishes a directory of UseTemporaryDirectory from an operator's with such a name.
// It is locked for longer than lockFileName, which the directory has only while it is open.
const markerFileName = "HEPTAD-TEMPORARY"

var temporaryNamePattern = regexp.MustCompile(`^(` + ReplayPrefix + `|` + StagingPrefix + `)[0-9]+$`)

// UseTemporaryDirectory passes a new data directory under parentPath, and deletes it afterward.
// If the process is killed, the next call or RemoveAbandonedDirectories deletes it.
func UseTemporaryDirectory(parentPath, prefix string, use func(path string) error) (err error) {
	_ = RemoveAbandonedDirectories(vfs.Default, parentPath) // Another user's directory must not prevent a restore.
	path, err := os.MkdirTemp(parentPath, prefix)
	if err != nil {
		return err
	}
	lock, err := vfs.Default.Lock(filepath.Join(path, markerFileName))
	if err != nil {
		return errors.Join(err, os.RemoveAll(path))
	}
	defer func() { err = errors.Join(err, lock.Close(), removeTemporaryDirectory(vfs.Default, path)) }()
	return use(path)
}

// RemoveAbandonedDirectories deletes each directory of UseTemporaryDirectory under parentPath that no process has locked.
func RemoveAbandonedDirectories(fileSystem vfs.FS, parentPath string) error {
	names, err := fileSystem.List(parentPath)
	for _, name := range names {
		if !temporaryNamePattern.MatchString(name) {
			continue
		}
		path := fileSystem.PathJoin(parentPath, name)
		markerPath := fileSystem.PathJoin(path, markerFileName)
		if _, err := fileSystem.Stat(markerPath); err != nil { // Lock would create the file.
			continue
		}
		if lock, lockErr := fileSystem.Lock(markerPath); lockErr == nil {
			err = errors.Join(err, removeTemporaryDirectory(fileSystem, path), lock.Close())
		} else if _, isOpenError := errors.AsType[*fs.PathError](lockErr); isOpenError {
			err = errors.Join(err, lockErr)
		}
	}
	return err
}

// removeTemporaryDirectory deletes the data before the marker file, so a later call completes an interrupted one.
func removeTemporaryDirectory(fileSystem vfs.FS, path string) error {
	if err := fileSystem.RemoveAll(fileSystem.PathJoin(path, currentDirectoryName)); err != nil {
		return err
	}
	return fileSystem.RemoveAll(path)
}
