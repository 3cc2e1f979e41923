package delivery

import (
	"os"

	"golang.org/x/sys/unix"
)

// startWriteback starts to write the file's data to the disk and does not wait. The fsync that follows
// provides the durability, and reports any error.
func startWriteback(file *os.File) {
	_ = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
}
