# A delete that changed nothing moved a key's `updated_at`

**Found by** a model tester (`fixes3-5`), in the fix of 234. The result said `IsUnchanged` and the change log had no entry, but the key's last change moved.

**Cause.** To make the expiry permanent, the delete cleared a mark in the version and saved the key.

**Fix.** It removes only the fired timer's record, without which no correction finds the version. If the timer has not fired, the delete logs the expiry in its place.

**Cost.** One lookup per delete of an expired version.

**Tests.** `TestDeleteOfExpiredVersionChangesNothing`, `TestO8DeleteAheadOfExpiryTimerOutlastsCorrection`.
