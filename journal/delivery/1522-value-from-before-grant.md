# A value from before the grant ended `sync --key` (`history-3`)

Found by a model tester.

**Symptom.** Between an undelete and the put that encrypts its value again, the grantee's `sync --key` exited with 5.

**Cause.** The issuer denies the outer data key. Only the snapshot of a prefix converted that to an unreadable key.

**Fix.** If a quorum then lets the session watch the key, `readConfirmedSnapshot` reports it as unreadable, and `sync` retries.

**Test.** `testValueFromBeforeGrantAffectsOnlyItsKey`.

**Cost.** With `--key`, a denial by the issuer alone is retried, or gives exit status 1.
