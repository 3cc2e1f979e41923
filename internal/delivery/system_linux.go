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

// adoptOrphans makes this process the parent of its orphaned descendants. A container's process 1 may
// never reap them, and a zombie still counts as a member of its group.
func adoptOrphans() {
	_ = unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) // After a failure, process 1 adopts them.
}
