# A login that expired during an issuer's outage ended `sync`

**Found** by a model tester (fixes2-4), as a case that 388 missed: up to 9 of 32 `sync` processes exited as denied when the issuer returned.

**Cause.** The fetch of a data key was retried with the certificate that the session had, and only a refusal by the replicas caused a login. A retry
that reached the returning issuer before the renewal timer was refused for good.

**Fix.** Each attempt first replaces an expired login, and the issuer's denial causes one login and a repetition, as the cluster's does. That also
covers a CA that is revoked during the wait. A login session's only other call to its issuer is the login.

**Cost.** A session whose grant ends between its read and the fetch makes one needless login.

**Test.** `TestSessionLogsInAgainOnceItsAuthorityIsRevoked`, with the revocation, whose order a test can fix.
