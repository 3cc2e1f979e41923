# A token could write for a second after its certificate's revocation

**Found by** a model that read the documented caveats ([1791](../identity/1791-caveats-of-revocation.md)).

**Cause.** A token acts under its workload's current certificate, so only the agent can tell that an earlier one is revoked. It kept each verdict for a second. The brief allows a revoked key no change of state.

**Fix.** A request that is no read needs a verdict whose check began after its arrival. Concurrent ones share a check. Reads keep the cached verdict.

**Limit.** A write that has passed the check can still be ordered after a concurrent revocation. The cluster sees only the current certificate, which is valid.

**Cost.** One more quorum read before each write with a token that has outlasted a certificate, or whose workload logs in with `jwt_file`.

**Test.** `TestCutoffEndsFileTokenOfEarlierCertificateSeries`, which fails without the fix.
