# A damaged segment on a full disk ended every start

**Found by** a model tester, by reading.

**Cause.** `Open` required the segment's rewrite, which needs space for a second file.

**Fix.** After `ErrDiskFull`, `Open` keeps both files, syncs the mirror, and returns the merged records. A later scrub rewrites the segment. The mirror's marker may be the only proof of the segment's end, so it stays, and the next frame opens a new segment.

**Test.** `TestDamagedSegmentOpensOnFullDiskAndIsRepairedLater`.

**Cost.** The alarm repeats each minute until there is space.
