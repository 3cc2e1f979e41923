# A certificate that v0.1.0 renewed outlived its origin's revocation

**Found** as a known limit, and shown by a model tester (`known-26`). Such a certificate also kept renewing.

**Cause.** v0.1.0 wrote no lineage, and its renewals look like enrollments of either release.

**Fix.** The lineage is lost, so a revocation covers whatever may descend. An enrollment is now marked, and its renewals keep the mark. Under a root of v0.1.0, which has another path length, an unmarked certificate of the issuer has two
more fingerprints: one for its ID and one for its company. Revoking an unmarked certificate revokes the first, and revoking an issuer's CA the second. Companies that a later release created are unaffected.

**Rejected.** Refusing to renew unmarked certificates would make every workload enroll again within a day of the upgrade.

**Open** (`fixes1-6`, from a model tester). v0.1.0 also renewed certificates of external CAs, and such a renewal outlives that CA's revocation. It equals an enrollment in every field, and no record names its origin, so no exact fix exists.
Covering it would let the revocation of any external CA lock out every workload that the company enrolled earlier, for good, which is worse. Revoking the ID, or replacing the issuer, ends it.
`TestRevokedExternalAuthorityCoversRenewalByFirstRelease` is expected to fail.

**Cost.** Under such a root, a revocation can end more than its descendants, and those workloads enroll again. Signers send their chains once more after the upgrade.

**Test.** `TestRevocationCoversWhatFirstReleaseMayHaveRenewed`.
