# A snapshot made a replica forget the blocks that it had confirmed (`quorum-1`)

Found by a model tester, on real processes with two Byzantine members.

**Symptom.** Five correct, connected replicas with intact disks halted for good. Two had missed a rotation, and found only two members that confirmed its block and two that stated the next checkpoint.

**Cause.** M2 had counted a third member's execution of the barrier. The Byzantine members then made it install a snapshot, and `Log.Reset` dropped its digests.

**Fix.** `Reset` keeps the digests until q members state a later checkpoint. The WAL is truncated only up to the first of them, so a restart derives them again. No format changed.

**Rejected.** Refusing snapshots at a small lag: a replica that is far behind can install one, vote, and leave the same gap.

**Test.** `TestC1BlocksBeforeInstalledSnapshotStayConfirmed`, with and without restarts.

**Cost.** 32 bytes per block, and the WAL's old segments, until that checkpoint.

**What remained.** The log's overrun limit of 384 MiB drops digests with their blocks, and members can skip different ranges. A model tester showed the latter: see 1436.
