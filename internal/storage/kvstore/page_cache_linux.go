package kvstore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

// readCachedBytes fills data, or returns mvcc.ErrNotCached if that needs the disk. Any other error may mean only
// that the file system cannot tell.
func readCachedBytes(file vfs.File, data []byte, offset int64) error {
	if file.Fd() == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	byteCount, err := unix.Preadv2(int(file.Fd()), [][]byte{data}, offset, unix.RWF_NOWAIT)
	if errors.Is(err, unix.EAGAIN) || (err == nil && byteCount < len(data)) {
		return mvcc.ErrNotCached
	}
	return err
}

// startReadahead makes the kernel load a range into its page cache, and does not wait. A failure affects only speed.
func startReadahead(file vfs.File, offset, length int64) {
	_ = unix.Fadvise(int(file.Fd()), offset, length, unix.FADV_WILLNEED)
}
