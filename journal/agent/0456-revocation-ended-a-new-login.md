# The verdict on a revoked certificate ended a login with its successor

**Found by** a model tester (fixes10-2), in the fix of journal 449.

**Cause.** The verdict replaced the whole workload, with the tokens of all its certificates.

**Fix.** It replaces only the session of the token file, and revokes that session's tokens. It costs nothing.

**Test.** `RevokedCertificateEndsFileTokens` in `TestAgent` now also logs in, and fails without the fix. The tester's script passes.
