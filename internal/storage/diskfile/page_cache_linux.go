package diskfile

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// DropCachedPages frees the pages of a synced file that is rarely read, so that later writes reuse them
// instead of displacing the state's values. A failure affects only speed.
func DropCachedPages(file vfs.File) { dropCachedPrefix(file, 0) }

func dropCachedPrefix(file vfs.File, byteCount int) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), 0, int64(byteCount), unix.FADV_DONTNEED)
	}
}
