# Reads that a full disk had dropped left no `gap` after a restart

**Found by** a model reviewer; a known issue.

**Cause.** The count of dropped records was in memory until its `gap` could be written.

**Fix.** A full disk can still delete. The empty file `losses-marked` exists while every loss has a stored `gap`, and the first loss without one deletes it. A start that misses it gives every company a `gap`,
and creates it again once those are synced. `losses-tracked` distinguishes that from a log of v0.4.0, whose upgrade must show no `gap`. Until a `gap` is stored, `audit reads` adds one to its last page.

**Failed attempt.** I first created the second file only after the first. A process that had never had space then left neither.

**Limits.** A disk that fails or hangs for good deletes nothing, and only the `restart` record remains. The same holds if the disk was too full for the directory or an empty file at this release's first start.
A follower gets the `gap` once there is space.

**Tests.** `TestReadsDroppedOnFullDiskLeaveGapAfterRestart`, which fails without the fix, and `TestStoredGapIsNotRepeatedAfterRestart`.

**Cost.** Two empty files, and a sync of the log after each loss. Companies that lost nothing get a `gap` too.
