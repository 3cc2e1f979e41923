# `exec` discarded a signal

A model tester found it (connectors-15). A SIGTERM near the end of the start was lost, and the command ran.

**Cause.** The handler was still installed between the last read and `execve`, and nothing looked at its context.

**Fix.** `exec` records signals on a channel of its own, removes every handler, and then checks that channel. Checking the context would leave a
window, because another goroutine cancels it; `signal.Reset` would drop a signal that the runtime has caught and not yet delivered. In the tester's
400 attempts no command ran.

**Cost.** None.

**Test.** `TestSignalAfterTheLastReadStartsNoCommand`.

**A remainder.** With a load average of 127 on 32 cores, the command ran in 1 of 400 attempts. [740](0740-exec-lost-a-caught-signal.md) has the cause and the fix.
