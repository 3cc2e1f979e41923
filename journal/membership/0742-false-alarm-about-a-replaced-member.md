# `status` called a replaced member's keys overdue

**Found by** a model tester, beside the halt of leads-5 ([227](0227-hand-over-and-return.md)). While the hand-over waited, `status` printed "ALARM: its keys are older than two rotation intervals" for the
replaced member, whose keys were a minute old. The metric `key_overdue` has the same source.

**Cause.** Executing a removal clears the member's state, but its key stays in force until the next epoch starts. The report took the cleared time for 1970.

**Fix.** A member without an installation time has no overdue key. The only other reader of that time decides on the replica's own rotation. The halt itself stays open.

**Cost.** None.

**Test.** `TestMemberRemovedDuringHandOverHasNoOverdueKey`.
