//go:build !linux

package delivery

import (
	"os"
	"syscall"
)

// startWriteback leaves all the work to the fsync that follows.
func startWriteback(*os.File) {}

// adoptOrphans leaves orphans to process 1.
func adoptOrphans() {}

// listChildren finds none, since no orphan is adopted.
func listChildren() []int { return nil }

func getFileStatus(stat *syscall.Stat_t) fileStatus {
	return fileStatus{device: uint64(stat.Dev), inode: stat.Ino, changeTimeNs: stat.Ctimespec.Nano()}
}

// getArgumentLimit returns the bytes that execve(2) accepts for arguments and variables, with their pointers.
func getArgumentLimit() int {
	const minBytes = 256 << 10
	limit, _ := syscall.SysctlUint32("kern.argmax") // It is 0 after a failure.
	return max(int(limit), minBytes)
}
