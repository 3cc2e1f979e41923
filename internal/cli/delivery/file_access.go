package delivery

import (
	"errors"
	"fmt"
	"io/fs"
	"os/user"
	"path"
	"strconv"
	"syscall"
)

// unchangedID makes chown keep a file's owner or group.
const unchangedID = -1

// FileAccess is the mode and group of the files of a Directory.
type FileAccess struct {
	mode    fs.FileMode
	groupID int
}

// PrivateAccess lets only the owner read the files.
var PrivateAccess = FileAccess{mode: fileMode, groupID: unchangedID}

// ParseFileAccess takes an octal mode, and a group's name or number. Both may be empty. A group makes the default mode 0640.
func ParseFileAccess(mode, group string) (FileAccess, error) {
	access := PrivateAccess
	if group != "" {
		number := group
		if found, err := user.LookupGroup(group); err == nil {
			number = found.Gid
		}
		groupID, err := strconv.ParseUint(number, 10, 31)
		if err != nil {
			return access, fmt.Errorf("group is %q, expected the name of a group of this host, or a number", group)
		}
		access = FileAccess{mode: 0o640, groupID: int(groupID)}
	}
	if mode != "" {
		bits, err := strconv.ParseUint(mode, 8, 9)
		// The owner compares each file with its key, and no other user may forge a secret.
		if err != nil || bits&0o422 != 0o400 {
			return access, fmt.Errorf("mode is %q, expected octal digits such as 0640 that let the owner read, and no other user write", mode)
		}
		access.mode = fs.FileMode(bits)
	}
	return access, nil
}

// getDirectoryMode lets those who may read the files list and enter their directories.
func (a FileAccess) getDirectoryMode() fs.FileMode {
	readBits := a.mode & 0o044
	return directoryMode | readBits | readBits>>2
}

func (a FileAccess) matchesGroup(info fs.FileInfo) bool {
	return a.groupID == unchangedID || int(info.Sys().(*syscall.Stat_t).Gid) == a.groupID
}

// isBlockedBy reports whether the permission bits of a directory keep out users who may read the files.
func (a FileAccess) isBlockedBy(directory fs.FileInfo) bool {
	admitsAll := directory.Mode()&0o001 != 0
	admitsGroup := admitsAll || (directory.Mode()&0o010 != 0 && a.matchesGroup(directory))
	return (a.mode&0o004 != 0 && !admitsAll) || (a.mode&0o040 != 0 && !admitsGroup)
}

// directoryCreator holds functions of package os, or methods of an os.Root.
type directoryCreator struct {
	mkdir, chmod func(string, fs.FileMode) error
	chown        func(string, int, int) error
	stat         func(string) (fs.FileInfo, error)
}

// createDirectories is MkdirAll with access, whatever the umask. An existing directory may hold other files, so it stays as it is.
func (c directoryCreator) createDirectories(name string, access FileAccess) error {
	err := c.mkdir(name, directoryMode)
	if parent := path.Dir(path.Clean(name)); errors.Is(err, fs.ErrNotExist) && parent != "." {
		if err = c.createDirectories(parent, access); err == nil {
			err = c.mkdir(name, directoryMode)
		}
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	if err != nil || access == PrivateAccess {
		return err
	}
	info, err := c.stat(name)
	if err == nil {
		err = c.chown(name, unchangedID, access.groupID)
	}
	if err != nil {
		return err
	}
	return c.chmod(name, access.getDirectoryMode()|info.Mode()&fs.ModeSetgid)
}
