# A recovered replica was healthy before that was durable

**Found** in the simulator (seed 11005532, [08](../testing/0008-simulator.md)), where the fault model was narrowed instead, and on real processes by a model tester (`known-29`).
A crash just after "recovery finished", beside one lost disk, halted four replicas for good.

**Cause.** `adoptEpoch` let the replica serve, and report that, before the record was synced.

**Fix.** It counts as recovering until that sync. In the interval it has no active key, which would have made it ask for yet another pair, so `needsNewKeys` waits too.

**Cost.** One sync per recovery.

**Test.** `TestC5ReplicaThatServesAfterRecoverySurvivesCrashBesideLostDisk` replaces `TestMemberIsFaultyUntilEndOfRecoveryIsSynced`, which asserted the bug. The simulator again counts
a member as correct from the moment that it serves.
