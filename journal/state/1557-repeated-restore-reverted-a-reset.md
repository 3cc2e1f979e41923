# A repeated `kv restore` enabled a setting again

**Found by** a model tester (`restfix-15`). A purged key was restored, and its owner disabled `delete_version_after`. A second restore enabled it silently, and the next put expired.

**Cause.** The fix of entry 1491 set every setting that had its default, for as long as the key's creation time differed from the backup's.

**Fix.** The restore sets metadata only on a key that is absent, or has not changed since the block that created it again. Otherwise it names the differences. Its own write is such a change, so a repetition sets nothing.

**Rejected.** An import ID cannot mark the restore's update, because the owner's next update replaces it.

**Test.** `testRestoreOfRecreatedKeyKeepsMetadata` fails without the fix.

**Cost.** A placeholder that was written twice needs `kv metadata put` for what the command names. A default that the creating write itself has set still counts as unset.
