# An issuer under a revoked CA was ready and denied its callers

**Found** by a model tester (identity-11): half of the reads failed although a correct issuer was listed too.

**Cause.** The cluster's "not admitted" can concern the subject or the reader, and the issuer reported both as a final denial.

**Fix.** After that code the issuer makes a read without a subject. If that is refused too, it answers "unavailable", is not ready, and certifies no
replica key, so the replica also turns to another. The first version stopped every new member from joining, which the governance tests showed: the
cluster admits no issuer of a candidate either. The verdict now applies only while the company votes.

**Cost.** One more read for each denied call.

**Test.** `TestRevokedIssuerIsUnavailableAndNotReady`.
