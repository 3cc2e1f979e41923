# An incremental snapshot kept expired keys

A model tester found it (history-2). While 20,000 keys expired together, an update kept a key that a get had already shown to be gone.

**Cause.** It found keys only through the change log, where an expiry appears when its timer fires.

**Fix.** The answer that names a point also says whether timers are due. If so, the snapshot reads every key under the prefix, and reports those that
changed or that expired since that time.

Waiting for a point without a backlog was rejected, because timers lag for 10 minutes after a step of the clocks. Subtracting a list of live keys from
a list of all keys was rejected too: it is exact only if both lists end within the point's 1.5 s.

**Cost.** During a backlog of timers, an update costs a complete read, without the decryption.

**Test.** `TestIncrementalSnapshotShowsExpiriesThatTheChangeLogLacks`.
