# The poll skipped an idle token that had outlasted over 64 certificates

**Found** as the limit of journal 609. After the revocation of one of them, the token stayed in its file until a request had failed with it.

**Cause.** The poll had its own check, which asked about all fingerprints at once and so needed a bound.

**Fix.** Requests and polls now advance one scan with one function. A poll takes up to 64 fingerprints of each token, and the next one continues.
It finishes such a scan before it takes a later revocation sequence, because frequent revocations would otherwise keep it from the last fingerprints.
The scan keeps the sequence at which it began, so a request still starts over after a revocation.

**Rejected** (from the code).

| Option | Verdict |
|---|---|
| Poll all fingerprints at once | Every agent of a company does so after each revocation. Certificates that another PKI replaces every 30 minutes give 1,440 fingerprints per workload in a month |
| Write a fresh token to the file after 64 certificates | The earlier tokens must stay valid, so they and their lineages accumulate |

**Cost.** After a revocation, a token with n fingerprints causes the reads of a short one in each of n/64 polls. Its file can lag by twice that many polls, if a scan was in progress. The token gives no access meanwhile.
A poll's result no longer spares the requests of the next second their read of the sequence.

**Tests.** `TestIdleTokenWithLongLineageIsPolled`, which had been expected to fail, `TestRequestFindsRevocationThatUnfinishedPollHasPassed` and `TestPollWithEarlierSequenceKeepsScanOfRequest`.
