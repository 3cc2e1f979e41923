# A rolled-back record fulfilled a waiting `rotate`

A known issue of entry 1892, found by reading.

**Symptom.** A command read a destroyed record. A rollback then restored an earlier version, and the command succeeded without a rotation.

**Cause.** A request compared the generations of two unrelated histories of the record.

**Fix.** A record has `origin_sequence`, which identifies its history. Another history begins with an empty record, and with a copy whose predecessor is lost. A request starts again if that number changes.
The number is derived from the last change of the record's key and of the published key. So processes that read the same empty record agree on it, and one first rotation fulfills all their requests.

**Not taken.** Comparing the record's version or the key's: a running rotator republishes after the rollback, which raises both without a rotation.

**Tests.** `TestRolledBackRecordFulfillsNoRequest`, `TestOnlyRotationFulfillsRequestAfterRollbackPastLostVersion` and `TestCommandEngine/RolledBackRecordIsRotated` fail without the fix. `TestFirstRotationOfAnotherProcessFulfillsRequest` guards against a needless rotation.

**Cost.** One optional field in the record; records without it keep working. A request rotates again if the history changes between another process's rotation and its own next read.
