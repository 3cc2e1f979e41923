# An interrupted revocation was forgotten

A model tester found it. `--revoke-previous` waited for a rotator's lock and was interrupted. Only one user changed, although the status looked as for a saved request.

**Cause.** Only the command's own `lock` saved its request.

**Fix.** Each revocation is saved before any wait. The holder of the lock merges a request that was added to its record, so its attempt continues. The record keeps the lock's time, so the write does not extend it. A second key for requests would have needed new grants.

**Test.** `TestCommandEngine/RevocationIsSavedDuringLock`.

**Cost.** One more write per revocation.
