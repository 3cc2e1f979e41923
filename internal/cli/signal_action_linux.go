package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// signalAction holds the kernel's struct sigaction. Its zero value is SIG_DFL.
type signalAction struct {
	handler uintptr
	_       [3]uint64
}

const (
	ignoreHandler  = 1 // SIG_IGN
	signalSetBytes = 8
)

// setSignalAction calls rt_sigaction(2). Either pointer may be nil.
func setSignalAction(signal syscall.Signal, action, previous *signalAction) bool {
	_, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(signal), uintptr(unsafe.Pointer(action)), uintptr(unsafe.Pointer(previous)), signalSetBytes, 0, 0)
	return errno == 0
}

// removeRuntimeHandlers lets the kernel end the process at SIGHUP, SIGINT or SIGTERM, and waits up to timeout for
// running handlers. After signal.Stop, the runtime still catches these signals on any thread and raises them again,
// and execve(2) can end that thread in between.
func removeRuntimeHandlers(timeout time.Duration) (restoreHandlers func()) {
	if os.Getpid() == 1 { // The kernel discards a signal for which process 1 has no handler.
		return func() {}
	}
	previousActions := map[syscall.Signal]*signalAction{}
	for _, signal := range []syscall.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM} {
		action := &signalAction{}
		if setSignalAction(signal, nil, action) && action.handler != ignoreHandler && setSignalAction(signal, &signalAction{}, nil) {
			previousActions[signal] = action
		}
	}
	waitForRunningThreads(time.Now().Add(timeout))
	return func() {
		for signal, action := range previousActions {
			setSignalAction(signal, action, nil)
		}
	}
}

// waitForRunningThreads waits until each other thread has slept or ended. A thread does not sleep between
// its selection for a signal and the end of the runtime's handler.
func waitForRunningThreads(deadline time.Time) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	ownPath, err := os.Readlink("/proc/thread-self") // gettid(2) differs if /proc belongs to another PID namespace.
	if err != nil {
		return
	}
	threads, _ := os.ReadDir("/proc/self/task") // Without it, no thread can be found.
	for _, thread := range threads {
		for thread.Name() != filepath.Base(ownPath) && isThreadRunning(thread.Name()) && time.Now().Before(deadline) {
			// time.Sleep would wake the threads that this loop waits for.
			_ = unix.Nanosleep(&unix.Timespec{Nsec: 100_000}, nil)
		}
	}
}

// isThreadRunning reports whether the thread is runnable or in an uninterruptible wait, such as a page fault.
func isThreadRunning(threadID string) bool {
	stat, _ := os.ReadFile(filepath.Join("/proc/self/task", threadID, "stat")) // It fails after the thread's end.
	state := stat[bytes.LastIndexByte(stat, ')')+1:]
	return bytes.HasPrefix(state, []byte(" R")) || bytes.HasPrefix(state, []byte(" D"))
}
