# A revoked enrollment credential still obtained signing keys

**Found** by a model tester (identity-8). `revoke-certificate` succeeded, and the credential's holder then started a replica that completed quorums.

**Cause.** The issuer certifies replica keys without asking the cluster, by design, and those certificates did not name the enrollment key.

**Fix.** They carry its fingerprint as their lineage, which bindings and INSTALL-KEYS already check. The same question was put to every other role: a
signing certificate and the certificates of the issuer and recovery wrapping keys are now refused by `revoke-certificate`, with the command that ends
that key. A channel certificate is revoked alone.

**Cost.** About 70 bytes in each replica certificate. Certificates from before the upgrade lack it, and last two rotation intervals.

**Test.** `TestRevokedEnrollmentCredentialObtainsNoAdmittedKey`, `TestRevocationThatWouldEndNothingNamesAnotherCommand`.
