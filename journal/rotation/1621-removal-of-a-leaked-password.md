# A destroyed password was published again

A model developer found it by reading. v0.4.0 rotated a deleted key. Since [the fix for rollbacks](1387-rollback-ended-a-password-in-use.md), the rotator published the same password again, also after `kv destroy` and `kv purge`.

**Cause.** Every missing value counted as a mistake to repair.

**Fix.** With two users, a new password ends one that consumers may hold. So a rotation after every delete contradicts the promise that the previous password lasts its period, which a model tester has [checked for a delete](1617-timeout-counted-as-a-refusal.md).
`kv delete` is reversible, and `kv rollback` also deletes, so that still republishes. `kv destroy` of the current version and `kv purge` say that the value must not return, and cause a rotation as in v0.4.0.

Replacing the removed password itself was rejected: every consumer's logins would fail. As in v0.4.0, it stays valid for a period unless `--revoke-previous` ends it.

**Test.** `TestCommandEngine/DestroyedValueIsRotated`.

**Cost.** A destroy or purge ends the previous password early, like `rotate`.
