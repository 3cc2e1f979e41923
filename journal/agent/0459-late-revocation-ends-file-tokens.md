# File tokens outlived a revocation that the agent had missed

**Found** as the limit of journal 449, and by a model tester as a lead: in a shortage of connections, replicas refuse a revoked session as they do an invalid chain, so the agent took that for "not revoked" and revived its tokens. A script with replicas of 256 file descriptors and 70 watchers showed that.

**Cause.** The agent could ask about a certificate only through a session with that certificate, and asked once.

**Rejected.** Taking every refusal for a revocation would end tokens after a new root or at a skewed expiry. Polling would cost reads for idle workloads. A check in every request would double the reads under an external PKI.

**Fix.** A token file's token records the fingerprints of the certificates that it has outlasted, also across a restore. The current session asks about them, which a workload may now do for its own ID, at the replacement and before a request
unless a verdict is under a second old. The check before an expiry is gone. The one before a replacement stays, because it also ends requests in progress.

**Limits.** Such a revocation takes up to a second. A token keeps 64 fingerprints, and none for a root or for an untraced series of v0.1.0. An issuer's renewals need none, because they inherit the revocation.

**Cost.** While such a token is in use, one more round trip per second. Revoking a replaced certificate or its CA as a routine now replaces the token file. `Session.HasRevokedCertificate` is new. Execution is unchanged.

**Tests.** `LateRevocationEndsFileTokens` and `RevocationAfterReplacementEndsFileTokens` in `TestAgent`, and `TestInheritedTokenKeepsItsLatestEarlierCertificates`, which fail without the fix; `TestWorkloadReadsAdmissionOnlyOfItsOwnID`.

Journal 600 removes the limits on fingerprints.
