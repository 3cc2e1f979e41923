# A delete and a rollback to v0.4.0's first lock cancelled a revocation (`client4-2`)

Found by a model tester.

**Cause.** 1893 undeletes nothing beneath a lock of v0.4.0 at generation 0, because that release writes one after a delete. A rollback to version 1 looks the same.

**Fix.** Pending passwords are random, so a lock with that of version 1 has not followed a delete.

**Rejected, by reading.** Comparing with every retained version. A lock that v0.4.0 wrote twice after a delete would then pass for a copy, and the search would prefer the deleted record to the only valid password.

**Test.** `TestCommandEngine/RollbackToFirstLock` fails without the fix.

**Cost.** One more read while such a lock is current.

**Open.** A rollback to a lock that v0.4.0 wrote after an earlier delete, or to version 1 just as that is pruned, still hides a deleted version. The README's row on rollbacks names that.
