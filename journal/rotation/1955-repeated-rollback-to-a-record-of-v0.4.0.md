# Two rollbacks to a record of v0.4.0 cancelled a revocation

**Found by** a model reviewer of [1950](1950-json-object-counted-as-a-record.md), in `SelectRecord`. It was not shown on real processes.

**Symptom.** After a saved revocation and two rollbacks to one record of v0.4.0, `RequiredGeneration` was 0.

**Cause.** Such a record has no `Version`, so only a higher generation or request in the version before it shows that it is a copy. The two copies were equal, which ended the search.

**Fix.** The search skips equal records without `Version`, so repeated rollbacks to one version count as one.

**Rejected, by reading.** Skipping every record of the same generation, as the reviewer proposed. v0.4.0 writes a lock at the generation that it has read, also after a rollback.
The search would then prefer the record before that rollback to the lock, whose pending password may be the only valid one.

**Test.** `TestRepeatedRollbackToEarlierReleasesRecordKeepsRevocation` fails without the fix.

**Cost.** One more read for each equal version, until a rotator of this release writes the record.

**Open.** A rollback to one record of v0.4.0, and then to a different one of the same or a higher generation, looks like that release's own work (`TestRollbacksToTwoRecordsOfEarlierReleaseKeepRevocation`).
No fix was tried. One would have to read every retained version, and tell those copies from the writes of a rotator of v0.4.0 that ran after an upgraded one.
