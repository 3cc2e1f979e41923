# A refused grant had saved a version of every key

A model tester granted a prefix to a revoked workload. The command exited with 5 after it had created the scope and copied each value. Each command had to mark its own partial writes, and this one did not; the Go methods marked none.

**Tracking.** `submitRequest` reports each effective or unknown write to the `WriteTracker` of its context. `runWrites` wraps every method of several writes, and turns a later error into a `PartialWriteError`, which matches `ErrOutcomeUnknown` and no definite error. The CLI's `Run` tracks the whole command, so no command can exit with 2 to 5 after a write. That replaced five calls of `markPartialWrite` and the importer's own flag. A flag in the session was rejected, because concurrent calls share one. A data key that a large put installs in advance does not count, or a failed compare-and-swap would become an unknown outcome.

**Refusing first.** A truthful error still left the copies. A grant on a prefix or key now starts with a dry run: the scope's creation and the grants, followed by a false condition. Execution thus applies all its own checks, also under protocol version 1. For a new scope the client then looks for a key at the limit of versions. A quota, a `--ttl` that ends during the copying, and `access apply` can still fail after a write, and say so.

Tests: `TestErrorAtEveryStepMatchesTheState` runs seven calls, removes the caller's grant or cancels its context at each request, and compares the state. `TestRefusedGrantOnPrefixChangesNothing`, `TestPartialWriteNeverExitsAsIfNothingChanged`, and `testExitStatusMatchesSavedWrites` for the real command.

Cost: one read and one rejected write per grant on a prefix or key, and a second read of the values for the first one.
