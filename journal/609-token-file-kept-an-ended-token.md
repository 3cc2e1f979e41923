# The token file kept a token that had ended

**Found by** a model tester, in two ways.

**fixes15-1.** After the revocation of an earlier certificate, only a request checked the token, so the next job that read the file got 403.
The agent now reads the company's last revocation every 10 s, once for all its workloads and only if a token has outlasted a certificate, and checks its file tokens after a change.
It leaves a token with more than 64 fingerprints to its next request, because all agents would otherwise scan them at once after every revocation. Such a token gives no access either.

**fixes15-2.** While a credential file was invalid, the reload returned before it replaced a revoked token. It now writes the token of any workload that it still serves.

**Cost.** That read, and up to seven per idle token after each revocation.

**Tests.** `IdleTokenFileFollowsRevocation` in `TestAgent`, and `TestSuccessorKeepsCredentialOfInvalidFile`.
