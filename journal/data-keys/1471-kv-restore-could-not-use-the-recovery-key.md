# `kv restore` could not use the recovery key

A model tester took a backup, lost the issuer's wrapping key, recovered, and then purged a key and deleted its scope. The backup's issuer wrap was to the lost key, and the cluster's repaired wrap was deleted. Nothing opened the backup's recovery wrap. The one unusable data key also failed the restore of every other key, with the status of a usage error.

`kv restore --recovery-key` now tries the issuer, the recovery key and the cluster's wrap, the last only if its commitment equals the backup's. A key whose value cannot be decrypted is skipped and named. If none of the selected data keys opens, the command changes nothing, so `--delete-new` deletes nothing. The client also checks for an owner's operator itself, because a data key without issuer wraps reached the shared cache without any check.

Test: `testBackupIsReadableAfterLossOfWrappingKey`. Cost: the issuer does not log a data key that the recovery key opens.
