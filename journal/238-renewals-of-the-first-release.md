# A certificate that v0.1.0 renewed outlived its origin's revocation

**Found** as a known limit, and shown by a model tester (`known-26`). Such a certificate also kept renewing.

**Cause.** v0.1.0 wrote no lineage, and its renewals look like enrollments of either release.

**Fix.** The lineage is lost, so a revocation covers whatever may descend. An enrollment is now marked, and its renewals keep the mark. Under a root of v0.1.0, which has another path length, an unmarked certificate of the issuer has two
more fingerprints: one for its ID and one for its company. Revoking an unmarked certificate revokes the first, and revoking an issuer's CA the second. Companies that a later release created are unaffected.

**Rejected.** Refusing to renew unmarked certificates would make every workload enroll again within a day of the upgrade. Covering external CAs would let the revocation of any of them end all earlier enrollments, so a
certificate that v0.1.0 renewed from one must be revoked by ID.

**Cost.** Under such a root, a revocation can end more than its descendants, and those workloads enroll again. Signers send their chains once more after the upgrade.

**Test.** `TestRevocationCoversWhatFirstReleaseMayHaveRenewed`.
