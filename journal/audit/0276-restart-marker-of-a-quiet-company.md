# A crash lost a read without a marker

**Found by** a model tester (`operator-12`). After a crash of all replicas, `audit reads` showed neither the read nor a `restart` record.

**Cause.** The marker was written with a company's next read.

**Fix.** A fetch writes a pending marker first.

**Tried first.** Writing every company's marker at the first tick. On a full disk that raised an alarm for a log that had lost nothing, and failed `TestSyncChangesWaitsWhileAllDisksAreFull`.

**Cost.** None.

**Test.** `TestRestartIsMarkedForCompanyWithoutReads`.
