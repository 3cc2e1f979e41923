package agent

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/rivenmoor/heptad/internal/base/atomicfile"
	"github.com/rivenmoor/heptad/internal/config"
)

// maxCredentialFileBytes exceeds the largest chain. A workload chooses the content of its files, and
// the agent reads them every second.
const maxCredentialFileBytes = 256 << 10

// credentialDirectory is one workload's subdirectory. The workload may be able to write there, while the
// agent can read every workload's key, so the agent must not read or write anything on its behalf that
// the workload could not. Every check applies to an open descriptor, which a rename cannot redirect.
// Symbolic links work within the directory, as Kubernetes volumes need, and cannot leave it.
type credentialDirectory struct {
	*os.Root
	info fs.FileInfo
}

func getOwner(info fs.FileInfo) (userID, groupID int) {
	stat, _ := info.Sys().(*syscall.Stat_t)
	return int(stat.Uid), int(stat.Gid)
}

// isOwnedByAdministrator reports an owner who can read all that the agent can.
func isOwnedByAdministrator(info fs.FileInfo) bool {
	userID, _ := getOwner(info)
	return userID == 0 || userID == os.Geteuid()
}

// openCredentialDirectory follows path, if it is a symbolic link, only for an administrator.
func openCredentialDirectory(path string) (*credentialDirectory, error) {
	entry, err := os.Lstat(path)
	if err != nil {
		return nil, err
	}
	isLink := entry.Mode().Type() == fs.ModeSymlink
	if isLink && !isOwnedByAdministrator(entry) {
		return nil, fmt.Errorf("%w: %s is a symbolic link that belongs to neither root nor the agent's user", config.ErrInvalid, path)
	}
	root, err := os.OpenRoot(path + "/") // With the slash, a FIFO fails instead of blocking.
	if err != nil {
		return nil, err
	}
	info, err := root.Stat(".")
	if err == nil && !isLink && !os.SameFile(entry, info) {
		err = fmt.Errorf("%s was replaced while it was opened", path)
	}
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	return &credentialDirectory{Root: root, info: info}, nil
}

func (d *credentialDirectory) readFile(name string) ([]byte, error) {
	path := filepath.Join(d.Name(), name)
	file, err := d.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0) // A FIFO would block all reloads.
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if err := d.checkFile(info); err != nil {
		return nil, fmt.Errorf("%w: %s: %w", config.ErrInvalid, path, err)
	}
	return io.ReadAll(io.LimitReader(file, maxCredentialFileBytes))
}

// checkFile refuses a hard link to another workload's file. The link count alone would miss a link whose
// other name a renewal has since replaced, so whoever can write the directory must be able to read the file.
func (d *credentialDirectory) checkFile(info fs.FileInfo) error {
	stat, _ := info.Sys().(*syscall.Stat_t)
	fileUserID, fileGroupID := getOwner(info)
	directoryUserID, directoryGroupID := getOwner(d.info)
	isPublic, hasSameGroup := info.Mode()&0o004 != 0, fileGroupID == directoryGroupID
	switch {
	case !info.Mode().IsRegular():
		return fmt.Errorf("mode=%s, expected a regular file", info.Mode())
	case info.Size() > maxCredentialFileBytes:
		return fmt.Errorf("size=%d bytes, limit %d", info.Size(), maxCredentialFileBytes)
	case stat.Nlink != 1:
		return fmt.Errorf("the file has %d hard links, expected 1", stat.Nlink)
	case isPublic:
		return nil
	case !isOwnedByAdministrator(d.info) && fileUserID != directoryUserID && (!hasSameGroup || info.Mode()&0o040 == 0):
		return fmt.Errorf("the file has uid=%d, expected its directory's uid=%d", fileUserID, directoryUserID)
	case d.info.Mode()&0o020 != 0 && !hasSameGroup && isOwnedByAdministrator(d.info):
		return fmt.Errorf("the file has gid=%d, expected its group-writable directory's gid=%d", fileGroupID, directoryGroupID)
	}
	return nil
}

// replaceFile atomically and durably replaces the entry name, never the target of a link. The new file
// keeps the permissions that checkFile accepted.
func (d *credentialDirectory) replaceFile(name string, content []byte) error {
	return atomicfile.ReplaceFile(d.Root, name, func(replacement *os.File) error {
		if previous, err := d.Stat(name); err == nil && d.checkFile(previous) == nil {
			if err := d.copyPermissions(previous, replacement); err != nil {
				return err
			}
		}
		_, err := replacement.Write(content)
		return err
	})
}

// copyPermissions fails if checkFile would refuse the replacement, which a restarted agent could then not load.
func (d *credentialDirectory) copyPermissions(previous fs.FileInfo, replacement *os.File) error {
	mode := previous.Mode().Perm() & 0o664
	// Only root can give a file away, and others only to their own groups.
	if userID, groupID := getOwner(previous); replacement.Chown(userID, groupID) != nil && replacement.Chown(-1, groupID) != nil && mode&0o004 == 0 {
		mode &= config.PrivateFileMode
	}
	if err := replacement.Chmod(mode); err != nil {
		return err
	}
	info, err := replacement.Stat()
	if err != nil {
		return err
	}
	return d.checkFile(info)
}
