# A rollback undeleted a version that it could not read

A model tester rolled a prefix back as its grantee, to a time before the first grant. The rollback undeleted a version under the namespace's data key, and reported success. That unreadable value then failed `exec` and every later rollback of the prefix.

The only check of access was the read of the earlier value, which an undelete skips. `CheckVersionAccess` now answers for a deleted version from its scope, and the rollback skips the key. Separately, `readBatch` failed for one current value that could not be decrypted. Such a value now counts as present and different, so a rollback, restore or import replaces it or leaves it. An outage of the issuer still fails the command.

Test: `testRollbackUndeletesNoUnreadableVersion`. Cost: up to two reads for each version to undelete.
