package agent

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// maxEmptyReloadCount lets another PKI remove a workload's files before it writes the next ones.
const maxEmptyReloadCount = 3

// pinnedDirectory notices the removal of a workload's subdirectory even if another has taken its path. It stays
// open, so that no other directory gets its inode number. Its methods accept nil.
type pinnedDirectory struct {
	path, resolvedPath string
	opened             *credentialDirectory
	emptyReloadCount   int
}

func pinDirectory(path string) (*pinnedDirectory, error) {
	resolvedPath, err := filepath.EvalSymlinks(path)
	if err != nil {
		return nil, err
	}
	opened, err := openCredentialDirectory(path)
	if err != nil {
		return nil, err
	}
	return &pinnedDirectory{path: path, resolvedPath: resolvedPath, opened: opened}, nil
}

// isReplaced reports that the path names nothing, or a new directory. A symbolic link that has a new target
// is no replacement, since that is how a Kubernetes volume publishes renewed files.
func (d *pinnedDirectory) isReplaced() bool {
	if d == nil {
		return false
	}
	info, err := os.Stat(d.path)
	if err != nil || os.SameFile(info, d.opened.info) {
		return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
	}
	current, err := pinDirectory(d.path)
	if err != nil {
		return false // The next reload tries again.
	}
	if current.resolvedPath == d.resolvedPath {
		current.close()
		return true
	}
	d.close()
	*d = *current
	return false
}

// hasStayedEmpty is called once per reload, and reports that several in a row have found no credential file.
func (d *pinnedDirectory) hasStayedEmpty() bool {
	if d == nil {
		return false
	}
	if _, err := findCredentialFiles(d.path); errors.Is(err, fs.ErrNotExist) {
		d.emptyReloadCount++
	} else {
		d.emptyReloadCount = 0
	}
	return d.emptyReloadCount >= maxEmptyReloadCount
}

func (d *pinnedDirectory) close() {
	if d != nil {
		_ = d.opened.Close() // Nothing was written through it.
	}
}
