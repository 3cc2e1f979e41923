# `exec` lost a signal that another thread had caught

**Found by** a model tester's script (connectors-15): after [353](0353-exec-discarded-a-signal.md), the command still ran in 1 of 400 attempts on a loaded machine.

**Cause.** `signal.Stop` leaves the Go runtime's handler installed. That handler catches SIGTERM on any thread and raises it again. If `execve` ends the thread in between,
the signal is neither pending nor fatal. SIGINT and SIGHUP take the same path.

**Fix.** On Linux, `exec` sets these three signals to `SIG_DFL` with `rt_sigaction`, unless they are ignored. A later signal then ends the process in the kernel. For an earlier one,
`exec` waits until `/proc` has shown each other thread asleep, for at most 2 s: a thread does not sleep between its selection for a signal and the end of the handler.

A small program with the same code got SIGTERM just before `execve`, on three busy cores:

| Variant | Lost |
|---|---|
| Before | 12 of 1,563 |
| `SIG_DFL` alone | 0 of 1,563 |
| `SIG_DFL` and the wait | 0 of 1,563 |

So only the runtime's source and the test below show the need for the wait.

**Rejected.** `syscall.AllThreadsSyscall` as the barrier: it fails in builds with cgo. `SIG_DFL` for SIGQUIT: a core dump would hold the workload's private key.
`SIG_DFL` from the start of the command: a signal could interrupt a renewal.

**Elsewhere.** No other code calls `execve` in its own process. With `--restart`, the handlers stay.

**Not covered.** macOS, where the window stays: `sigaction` needs the C library, and nothing here could test it. Process 1, for which the kernel discards a signal
until the command has installed a handler.

**Cost.** One read of `/proc` per thread, and the time until each has slept.

**Tests.** `TestSignalThatAnotherThreadHasCaughtStartsNoCommand` failed 5 of 5 runs without the wait. `TestRemovalOfHandlersKeepsIgnoredSignalAndIsReversible`.
