# Queued writes of a revoked workload matched no documented error

**Found by** a model tester (`history-3`). 31 of 32 concurrent deletes returned an internal error.

**Cause.** The host fails a refused signer's waiting writes without sending them, and only reads converted that error to `ErrDenied`. The other errors of an unsent write, `ErrClosed` and `ErrNoQuorum`, are public.

**Fix.** `submitRequest` converts it, unless the write was sent. It costs nothing.

**Test.** `TestQueuedWritesOfRefusedSignerAreDenied` fails without the fix. Its first version passed without it, because all writes shared the first frame.
