# A rollback took an estimated expiry for a fact

A model tester deleted four keys under protocol version 1, which does not record their default expiry. After the setting's removal, and after an undelete, the rollback reported a false expiry time and exited with 0. After a raised setting, and after a first grant, it revived an expired value.

`GetMetadata` now lists the versions whose expiry is an estimate. If that has passed, the rollback skips the key with status 1, says that it may have expired, and names `kv undelete`. A first grant's copy takes its source's expiry, which is exact while the source is not deleted. A version counts as such a copy if its scope is narrower than its predecessor's, and that still had a value.

**Open.** The delete overwrites the time, and no record holds a key's earlier settings, so a raised and an unchanged setting leave the same state. The same holds for an undelete before the delete, and for the copies of imports and undos. The change log could show that something changed, but only for 10 minutes, and without the earlier setting. Skipping every estimate would give no wrong result. It was rejected because the remedy, an undelete, gives each of those values a whole new lifetime, which is longer than any estimate, and because an unchanged setting is the usual case. The tester's script therefore still fails for three of its four keys; two of them are now named.

Tests: `TestRollbackReportsNoEstimateAsExpiryTime`, `TestRollbackKeepsExpiryOfCopyDeletedBeforeSwitch`, and the expected failure in `TestRollbackKeepsExpiryOfVersionDeletedBeforeSwitch`.
