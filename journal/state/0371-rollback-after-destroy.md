# A rollback brought back a destroyed value

**Found** by a model tester (history-5): 85 of 90 concurrent pairs of `Destroy` and `Rollback` ended with the destroyed value as the current one.

**Cause.** `Rollback` reads, and then puts on condition of the current version number. A delete, destroy or expiry leaves that number as it is.

**Fix.** A condition can name a version (rules revision 2), and the put is committed with the condition that the source version has a value. Its
failure is `ErrNotFound`. The agent's patch, the other read followed by a put, already had a value condition.

**Cost.** Two conditions in each rollback, which its receipt shows.

**Test.** `TestRollbackFailsIfVersionLosesItsValueAfterTheRead`.
