# A revoked CA could be displaced from the epoch's list

**Found by** a model tester who read the journal. An epoch bars only 256 revoked fingerprints from certifying interim keys, and took the latest. A stolen operator key could displace
a revoked CA with invented fingerprints. While fixing that, a second way showed: revoke the CA first with `is_leaf`, so that the real revocation changes nothing.

**Cause.** The list depended on what any operator claims.

**Fix** (`VerifiedAuthorities`, revision 4). A revocation already carries its certificate if the root has signed it. Execution now verifies it, marks the record, and lists marked ones first.
A repeated revocation marks an earlier record, and `company reissue` repeats those of all earlier CAs.

**Before the switch,** `RevokeCertificate` fails if the epoch that follows does not list the CA ([1569](1569-keys-under-a-revoked-ca-kept-voting.md)). That does not cover a later displacement.

**Limits.** A revocation that a restore applies from a journal has no certificate, so it is unmarked until it is repeated. A root that has signed more than 256 revoked CAs must be replaced. The list cannot grow, because every client receives it with each epoch.

**Cost.** One signature check, charged as work, per revocation with a certificate.

**Test.** `TestStolenOperatorKeyCannotUnlistRevokedAuthority`, under both revisions.
