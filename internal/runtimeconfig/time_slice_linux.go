package runtimeconfig

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// setTimeSlice applies to all threads, and new ones inherit it. It needs no privilege, and has no effect
// before Linux 6.12. It affects only latency, so errors are ignored.
func setTimeSlice(slice time.Duration) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name())
		if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
			attributes.Runtime = uint64(slice)
			_ = unix.SchedSetAttr(threadID, attributes, 0)
		}
	}
}
