# A long outage ended watches that had missed nothing

**Found by** a model tester (`leads-11`). After 10.5 minutes without a quorum, idle watches ended with `ErrCursorTooOld`.

**Cause.** Log time leapt over the outage, and the first block removed the whole change log.

**Fix.** Changes are retained for ten minutes of running time (234). A tombstone's removal now raises the horizon itself, because its timer and that of its change can be in different tables.

**Cost.** None in memory: no block is added during a gap.

**Test.** `TestOutageDoesNotCountTowardRetentionOfChanges`.
