# Many tombstones blocked a namespace's deletion

**Found by** a model tester (entry 1495).

**Cause.** The deletion must show that the scope has no key, and visits every tombstone for that, within one transaction's work.

**Fix.** Under revision 4, that check can span transactions. Each extends a range of names without a key, which the company's usage record holds, and the deletion starts after it.
The creation of a key in that scope removes the range. It updates that record anyway, so a put reads and writes nothing more. A failed transaction restores the range, or else a purge that is rolled back could hide a key.
The client does this only after a refusal for too much work. The checks change nothing that a read or the audit log shows, so an error after them stays definite.

**Not taken.** Removing the tombstones early: each removal advances the horizon of the whole change log, which would end every company's watches. A count of keys per scope needs a migration, and a write per created key.

**What stays.** A company has one range, so two such deletions at once can make each other fail as before. Under protocol version 1 the command still refuses, changes nothing and says when to repeat it: no write of v0.4.0 removes a tombstone.

**Tests.** `TestDeletionAfterManyPurgesSucceeds`, `TestEmptyRangeHidesNoKey`.

**Cost.** One refused attempt, and one write per 15,000 tombstones.

**Known issue,** listed after a review. `TestDeletionAfterManyPurgesSucceedsBesideAnotherOne` shows the failure of concurrent deletions. No fix was tried.
