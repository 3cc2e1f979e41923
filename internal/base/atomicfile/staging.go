package atomicfile

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
)

// UseStagingDirectory passes a new private directory beside path, which use fills and renames to path, and deletes it
// if it remains. If the process is killed, the next call with the same path and purpose deletes it: it may hold keys.
func UseStagingDirectory(path, purpose string, use func(stagingPath string) error) (err error) {
	parentPath, prefix := filepath.Dir(path), "."+filepath.Base(path)+"."+purpose+"-"
	if err := removeAbandonedDirectories(parentPath, prefix); err != nil {
		return err
	}
	stagingPath, err := os.MkdirTemp(parentPath, prefix+"*")
	if err != nil {
		return err
	}
	lock, err := os.Open(stagingPath)
	if err != nil {
		return errors.Join(err, os.Remove(stagingPath))
	}
	lockFile(lock)
	defer func() { err = errors.Join(err, os.RemoveAll(stagingPath), lock.Close()) }()
	return use(stagingPath)
}

// removeAbandonedDirectories spares an empty directory, whose creator may be about to lock it.
func removeAbandonedDirectories(parentPath, prefix string) error {
	parent, err := os.OpenRoot(parentPath)
	if err != nil {
		return err
	}
	defer parent.Close()
	entries, err := os.ReadDir(parentPath)
	for _, entry := range entries {
		number, hasPrefix := strings.CutPrefix(entry.Name(), prefix)
		if !entry.IsDir() || !hasPrefix || strings.Trim(number, "0123456789") != "" {
			continue
		}
		children, _ := os.ReadDir(filepath.Join(parentPath, entry.Name())) // Another user's directory is unreadable.
		if len(children) > 0 && isUnlocked(parent, entry.Name()) {
			err = errors.Join(err, parent.RemoveAll(entry.Name()))
		}
	}
	return err
}
