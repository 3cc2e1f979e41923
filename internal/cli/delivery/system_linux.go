package delivery

import (
	"os"
	"strconv"
	"syscall"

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

// listChildren returns the process IDs of this process's children, adopted ones included.
func listChildren() (processIDs []int) {
	entries, _ := os.ReadDir("/proc") // Without it, no child can be found.
	for _, entry := range entries {
		// waitid fails for any process but a child, and with these options changes nothing.
		if processID, err := strconv.Atoi(entry.Name()); err == nil && unix.Waitid(unix.P_PID, processID, &unix.Siginfo{}, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil) == nil {
			processIDs = append(processIDs, processID)
		}
	}
	return processIDs
}

func getFileStatus(stat *syscall.Stat_t) fileStatus {
	return fileStatus{device: stat.Dev, inode: stat.Ino, changeTimeNs: stat.Ctim.Nano()}
}

// getArgumentLimit returns the bytes that execve(2) accepts for arguments and variables, with their pointers.
func getArgumentLimit() int {
	const minBytes, maxBytes = 128 << 10, 6 << 20
	var stack unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_STACK, &stack) // Fails only for an unknown resource.
	return int(min(max(stack.Cur/4, minBytes), maxBytes))
}
