# A follower got no `gap` for reads that were deleted before a replica's restart

A known issue of v0.4.0.

**Cause.** For a follower without a position in a partition, only the process's own deletions caused a `gap`.

**Fix.** At the start, a partition is marked if any segment with a lower serial number than its first is gone. `audit --reads` already decided so.

**Test.** `TestFirstFollowerGetsGapForDeletionBeforeRestart`.

**Cost.** The file names do not say whose segment is gone, so a partition can report a `gap` although it lost nothing.

**Still open.** A partition whose segments are all deleted reports nothing after a restart. A merged `count` can be too low: seven reads that each miss two other replicas look exactly like five
that reach all. Only an ID per read would tell them apart (`TestMergedCountIncludesReadsOfDifferentQuorums`).
