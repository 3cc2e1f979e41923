# A replaced checkpoint stayed pinned beside its replacement

**Found by** a model tester, by reading. The simulator then showed a replica that stated one checkpoint twice.

**Cause.** `releaseCheckpoints` keeps the checkpoint that q members state, by sequence number. If a peer's copy had replaced a damaged one at that number, both stayed, and peers were served from the damaged one.

**Fix.** A checkpoint that another with its sequence number follows is always released.

**Test.** `TestReplacementReleasesDamagedCheckpointWithSameSequence`.

**Cost.** None.
