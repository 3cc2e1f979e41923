package cli

import (
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/rivenmoor/heptad/internal/cli/delivery"
)

const delayedHandlerVariable = "HEPTAD_TEST_DELAYED_HANDLER"

// raiseSignalLate stands for a thread that has caught SIGTERM and then gets no CPU: it stays runnable until
// well after the handler's removal, and only then raises the signal. Raw system calls are no preemption points.
func raiseSignalLate(action *signalAction, isRunning *atomic.Bool) {
	runtime.LockOSThread()
	processID := uintptr(os.Getpid())
	isRunning.Store(true)
	for remainingCount := 100_000; remainingCount > 0; {
		_, _, _ = syscall.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(syscall.SIGTERM), 0, uintptr(unsafe.Pointer(action)), signalSetBytes, 0, 0)
		if action.handler == 0 {
			remainingCount--
		}
	}
	_, _, _ = syscall.RawSyscall6(unix.SYS_KILL, processID, uintptr(syscall.SIGTERM), 0, 0, 0, 0)
}

func TestSignalThatAnotherThreadHasCaughtStartsNoCommand(t *testing.T) {
	if path := os.Getenv(delayedHandlerVariable); path != "" {
		ctx, stop := newInterruptContext()
		defer stop()
		interrupts := recordInterrupts(ctx)
		interrupts.handlerTimeout = time.Hour
		var isRunning atomic.Bool
		go raiseSignalLate(&signalAction{}, &isRunning)
		for !isRunning.Load() {
			runtime.Gosched()
		}
		t.Fatal(replaceProcess(interrupts, &delivery.Supervisor{Path: path, Arguments: []string{"echo", "started"}}, nil))
	}
	path, err := exec.LookPath("echo")
	require.NoError(t, err)
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	// Preemption would put the thread to sleep, and a collection would wait for it.
	child.Env = append(os.Environ(), delayedHandlerVariable+"="+path, "GODEBUG=asyncpreemptoff=1", "GOGC=off", "GOMEMLIMIT=off", "GOMAXPROCS=4")
	output, err := child.CombinedOutput()
	require.Empty(t, string(output))
	require.EqualError(t, err, "signal: terminated")
}

func TestRemovalOfHandlersKeepsIgnoredSignalAndIsReversible(t *testing.T) {
	getHandler := func(signal syscall.Signal) uintptr {
		var action signalAction
		require.True(t, setSignalAction(signal, nil, &action))
		return action.handler
	}
	var hangupAction signalAction
	require.True(t, setSignalAction(syscall.SIGHUP, &signalAction{handler: ignoreHandler}, &hangupAction)) // As under nohup.
	defer setSignalAction(syscall.SIGHUP, &hangupAction, nil)
	runtimeHandler := getHandler(syscall.SIGTERM)

	restoreHandlers := removeRuntimeHandlers(0)
	terminationHandler, hangupHandler := getHandler(syscall.SIGTERM), getHandler(syscall.SIGHUP)
	restoreHandlers()
	require.Zero(t, terminationHandler)
	require.EqualValues(t, ignoreHandler, hangupHandler)
	require.Equal(t, runtimeHandler, getHandler(syscall.SIGTERM))
}
