# A login session stayed denied after its CA was revoked

**Found** by a model tester (leads-4): `sync` exited and the agent answered 403, although a new login worked.

**Cause.** Only the certificate's expiry time caused a login.

**Fix.** When the cluster does not admit a login's certificate, the session logs in, at most once a second, and repeats the read, the key check of a
put, or the watch. Another refused write is not repeated, because its outcome can be unknown, but the next one has the new certificate. A refused
login leaves `ErrDenied`.

**Cost.** A revoked workload that keeps calling makes one login per second, and waits for its context while no issuer answers.

**Test.** `TestSessionLogsInAgainOnceItsAuthorityIsRevoked`, `TestWatchOfLoginContinuesAfterItsAuthorityIsRevoked`.
