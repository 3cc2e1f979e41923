# The count of versions before the switch had three gaps

Under protocol version 1 the client counts a key's versions before a put without pruning. Reading the code showed that a concurrent put could follow the count, that several puts of one transaction counted as one, and that a session with `write` but without `read` skipped the count. Each pruned version 1 of a full key. Only Go callers of `WithoutPruning` were exposed: grants and undos expect a version, and need `read`.

The transaction now starts with a condition on the counted version, and the client retries if that fails. It adds up a key's puts, and refuses a writer that cannot count. An expected version on the put itself was rejected, because it would satisfy `cas_required`. Under protocol version 2 execution checks all this, so one read of the protocol version replaces the read per key.

Tests: `TestPutWithoutPruningCountsConcurrentPutsBeforeSwitch`, `TestWriterThatCannotCountVersionsPrunesNoneBeforeSwitch`.
