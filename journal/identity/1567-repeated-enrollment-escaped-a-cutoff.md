# A repeated enrollment escaped a cutoff

**Found by** a model tester (`revoke-4`). A workload under `revoke-issued-before` sent its spent token and its key again, and read a later secret.

**Cause.** The issuer accepts that as a retry, and dated the new certificate's series from the retry.

**Fix.** The store keeps the first certificate's `NotBefore` beside the spent token, and a retry's certificate carries it as `first-issued`. A token that an earlier release
spent has no time, so its retry gets 0, which every cutoff covers. The time has a key of its own under `spent/`, which v0.4.0 counts and purges but does not read.

**Rejected.** Dating a series from its token's creation would also cover unspent tokens. But a cutoff would then revoke workloads that enrolled up to 30 days after it.
An unspent token ends with the revocation of its creator, which the guide now says.

**Limit.** An issuer that is rolled back, unnoticed, to a snapshot between a token's creation and its use dates the retry anew. The log records the key, and no time.

**Cost.** One more small record per enrollment, in the same batch.

**Tests.** `TestRepeatedEnrollmentKeepsItsFirstIssuanceTime`, `TestTokenThatEarlierReleaseSpentHasUnknownFirstIssuanceTime`.
