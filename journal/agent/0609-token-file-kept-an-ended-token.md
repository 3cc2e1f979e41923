# The token file kept a token that had ended

**Found by** a model tester, in two ways.

**fixes15-1.** After the revocation of an earlier certificate, only a request checked the token, so the next job that read the file got 403.
The agent now reads the company's last revocation every 10 s, once for all its workloads and only if a token has outlasted a certificate, and checks its file tokens after a change.
It leaves a token with more than 64 fingerprints to its next request, because all agents would otherwise scan them at once after every revocation. Such a token gives no access either.

**fixes15-2.** While a credential file was invalid, the reload returned before it replaced a revoked token. It now writes the token of any workload that it still serves.

**Cost.** That read, and up to seven per idle token after each revocation.

**Tests.** `IdleTokenFileFollowsRevocation` in `TestAgent`, and `TestSuccessorKeepsCredentialOfInvalidFile`.

## The poll did not reach every token

**Found by** a model tester, in the first fix.

**fixes18-2.** The poll read with one random session, and waited another 10 s if that had expired. It now skips expired certificates, and tries the next session after a denial.
Trying the next alone took 29 s beside 100 expired workloads on a loaded machine.

**fixes18-3.** All checks started at once and each read the last revocation again, which emptied a low quota before any finished.
They now share the poll's read, run four at a time and repeat a refused read behind a `RetryGate`. Their verdict has the time of the shared read, so a request's check is no staler than before.

**A first version** ended a token as soon as its check reported a revocation, but that answer also covers the present certificate, which a login may replace. One more read now shows that the session is admitted.

**Cost.** At a low quota, a poll takes about the number of idle tokens divided by the quota. While every session is denied, each poll tries them all.

**Tests.** `TestOnePollEndsTokenBesideDeniedWorkloads`, `TestOnePollChecksEveryTokenAtLowQuota`, and the end of `TestSuccessorKeepsCredentialOfInvalidFile`.
