# A canceled member check corrupted the client

**Found by** a model tester (`stress-5`). After `CheckMembers` calls with short timeouts in an outage, calls hung, the process panicked, and a write that was applied returned `ErrRejected`.

**Cause.** A start is deferred while woken callers have yet to run, which released the pool's mutex without taking the host's effects. A probe without a quorum completes at its start. Its caller
then saw a pending operation, canceled it and returned the waiter to the pool, and the completion reached that waiter's next user.

**Fix.** A start is not deferred if the host has any completion, so a waiter's count is exact whenever the mutex is free. Making `StartProbe` return its error would not have been enough: it also maintains the links,
which can complete other callers' operations. The other places that release the mutex without effects (`CheckWriteLoad`, a refused read, the getters) complete nothing.

**Cost.** None.

**Test.** `TestOperationThatCompletesAtItsStartLeavesNoCompletionBehind` fails without the fix.
