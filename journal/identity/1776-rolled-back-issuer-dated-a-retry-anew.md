# A rolled-back issuer dated a repeated enrollment anew

**Found by** a model tester, as the limit of [1567](1567-repeated-enrollment-escaped-a-cutoff.md). The repetition's certificate escaped `revoke-issued-before`.

**Cause.** The log answers a first and a repeated spend of a token alike, and only the rolled-back store had the time.

**Fix.** The transaction also spends a *marker*: an ID that is derived from the token's, bound to a nonce that exists only in the process's memory. If the log has another nonce, an earlier process has spent the token. The certificate is then dated from the token's creation, which the store now records, or from 0 for a token of v0.4.0.

**Rejected.** The time in the log's record needs revision 4, and protects nothing before the switch. Dating every token that predates the process from its creation lets a cutoff revoke first enrollments after each restart.

**Cost.** Two records per token in the log, so the least quota of 16 MiB holds about 20,000. If an issuer is killed between the log's write and its own, a cutoff since the token's creation covers the retry. A token that v0.4.0 spent has no marker.

**Tests.** `TestRepeatedEnrollmentKeepsItsFirstIssuanceTimeAfterRollback` fails without the fix. `TestFirstEnrollmentAfterRestartIsDatedFromItsIssuance` excludes the rejected design.

**Known issue,** listed after a review. `TestEnrollmentOfEarlierReleaseKeepsItsFirstIssuanceTimeAfterRollback` removes the marker, and the repetition is dated anew. No fix was tried.
