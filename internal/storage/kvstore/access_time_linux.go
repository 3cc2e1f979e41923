package kvstore

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// disableAccessTime keeps reads of file from updating its inode. Even under relatime, the first read after each
// append does that, and waits for the file system's journal. A failure affects only speed.
func disableAccessTime(file vfs.File) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		if flags, err := unix.FcntlInt(descriptor, unix.F_GETFL, 0); err == nil {
			_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, flags|unix.O_NOATIME)
		}
	}
}
