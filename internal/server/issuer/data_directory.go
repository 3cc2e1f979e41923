package issuer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/config"
)

const otherUsersMode = 0o007

// createPrivateDirectory closes path to other users, because the store creates its files with the process's umask
// and they hold the key of enrollment tokens. A directory of another owner may stay open to its group.
func createPrivateDirectory(path string, changeMode func(string, fs.FileMode) error) error {
	if err := os.MkdirAll(path, config.PrivateDirectoryMode); err != nil {
		return err
	}
	modeErr := changeMode(path, config.PrivateDirectoryMode)
	if !errors.Is(modeErr, fs.ErrPermission) {
		return modeErr
	}
	status, err := os.Stat(path)
	if err != nil {
		return err
	}
	if mode := status.Mode().Perm(); mode&otherUsersMode != 0 {
		return fmt.Errorf("%w; mode %#o admits other users: remove their access, or name a subdirectory", modeErr, mode)
	}
	return nil
}

// storeFileSystem lets Pebble open a directory whose parent cannot be read. Pebble syncs the parent in case it has
// created the directory, but such a directory was provided by someone else.
type storeFileSystem struct {
	vfs.FS
	directory string
}

func (f storeFileSystem) OpenDir(name string) (vfs.File, error) {
	file, err := f.FS.OpenDir(name)
	if errors.Is(err, fs.ErrPermission) && name == f.PathDir(f.directory) {
		return f.FS.OpenDir(f.directory)
	}
	return file, err
}
