# A statement was lost with the store and an unsynced record (seed 3000004875, open)

Found by the simulator's check of statements, among new seeds. The check ends the run, so I do not know whether a halt can follow.

**Cause.** A replica states a checkpoint once its store has it, and logs the digest without waiting for that sync. In this seed the WAL was slow, and one fault both killed the process and destroyed the store.

**No fix was built.** Stating a checkpoint only after its digest's sync would close it. But the WAL is truncated only up to a checkpoint that q members state. If more than f WALs filled their disks just after a checkpoint,
those replicas could never state it, and nobody would free the space. By reading, that halt is likelier than this double fault. Waiting until the sync has finished or has met a full disk, as a model reviewer suggested, is untried. The checker is unchanged, so such seeds still fail.

**Test.** `TestCheckpointStaysStatedAfterLossOfStoreAndUnsyncedDigest`, an expected failure without a seed.
