# A delete and a rollback of the record cancelled a revocation

**Found by** a model tester. An overwrite with a value that is no record did the same, followed by a delete or a rollback.

**Symptom.** The leaked password stayed valid, and the state was `current`.

**Cause.** The search for the last record that a rotator wrote ended at a deleted version, and at a value that is no record. [1632](1632-deleted-record.md) undeleted only the current version.

**Fix.** Only a destroyed, pruned or undecryptable version ends the search. `readRecordVersion` undeletes each version that it needs, and `SelectRecord` skips other values.
The first draft took v0.4.0's first lock after a delete for a copy, because its generation is lower than the deleted one's. That lock may have an administrator's only password, so it is excepted.

**Tests.** `ChangedRecordKeepsRevocation` runs six sequences under both protocol versions, and each fails without the fix. The model test overwrites the record, and fails without it too; the undelete is outside the model. `TestCommandEngine/EarlierReleasesLockAfterDelete`.

**Cost.** A deleted earlier version of a record can become readable again.
