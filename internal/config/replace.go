package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/rivenmoor/heptad/internal/base/atomicfile"
)

// maxLinkCount is Linux's limit on the symbolic links of one path.
const maxLinkCount = 40

// fileOwner is a user and a group. Both are -1 where the file system has no owners.
type fileOwner struct{ userID, groupID int }

// WriteFile atomically and durably puts a new file at path, in place of any file or symbolic link.
// It belongs to this process's user, and is never readable beyond mode.
func WriteFile(path string, content []byte, mode os.FileMode) error {
	return writeAtomically(path, content, mode, func(*os.Root, string, *os.File) error { return nil })
}

// ReplaceFile is WriteFile for a new version of a file: the file keeps its owner, and a symbolic link
// at path stays and leads to it. Another user's link is followed only to that user's file, because a
// privileged process could otherwise be made to overwrite any file.
func ReplaceFile(path string, content []byte, mode os.FileMode) error {
	targetPath, linkUserIDs, err := followLinks(path)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return writeAtomically(targetPath, content, mode, func(directory *os.Root, name string, replacement *os.File) error {
		owner := fileOwner{userID: os.Geteuid(), groupID: -1}
		if info, err := directory.Lstat(name); err == nil {
			owner = getFileOwner(info)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := checkLinkUsers(linkUserIDs, owner.userID); err != nil {
			return err
		}
		// Only a privileged process can change an owner. That matters if the owner would lose access.
		if err := replacement.Chown(owner.userID, owner.groupID); err != nil && owner.userID != os.Geteuid() && mode != PublicFileMode {
			return fmt.Errorf("keep user %d as the owner: %w", owner.userID, err)
		}
		return nil
	})
}

func checkLinkUsers(linkUserIDs []int, fileUserID int) error {
	for _, userID := range linkUserIDs {
		if userID != 0 && userID != os.Geteuid() && userID != fileUserID {
			return fmt.Errorf("%w: a symbolic link of user %d leads to this file of user %d", fs.ErrPermission, userID, fileUserID)
		}
	}
	return nil
}

// followLinks returns the path at which the symbolic links from path end, and the user of each link.
func followLinks(path string) (targetPath string, linkUserIDs []int, err error) {
	for range maxLinkCount {
		info, err := os.Lstat(path)
		if errors.Is(err, fs.ErrNotExist) || err == nil && info.Mode()&fs.ModeSymlink == 0 {
			return path, linkUserIDs, nil
		}
		if err != nil {
			return "", nil, err
		}
		target, err := os.Readlink(path)
		if err != nil {
			return "", nil, err
		}
		if !filepath.IsAbs(target) {
			// filepath.Join would remove ".." lexically, which is wrong below a linked directory.
			directoryPath, _ := filepath.Split(path)
			target = directoryPath + target
		}
		path, linkUserIDs = target, append(linkUserIDs, getFileOwner(info).userID)
	}
	return "", nil, fmt.Errorf("more than %d symbolic links", maxLinkCount)
}

// writeAtomically calls prepareFile on the still empty replacement. All steps use one open directory,
// so renaming a part of path cannot redirect the write after prepareFile's checks.
func writeAtomically(path string, content []byte, mode os.FileMode, prepareFile func(directory *os.Root, name string, replacement *os.File) error) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("write %s: %w", path, err)
		}
	}()
	directoryPath, name := filepath.Split(path)
	directory, err := os.OpenRoot(directoryPath + ".")
	if err != nil {
		return err
	}
	defer directory.Close()
	return atomicfile.ReplaceFile(directory, name, func(replacement *os.File) error {
		if err := prepareFile(directory, name, replacement); err != nil {
			return err
		}
		_, err := replacement.Write(content)
		return errors.Join(err, replacement.Chmod(mode))
	})
}
