# A thief could delay its revocation with a rate limit

**Found by** a model tester (`revfix-11`, `revfix-12`). A stolen operator that repeated `member revoke` or `publish-keys` made the real `publish-keys` fail before it revoked that operator.

**Cause.** The command published first, and stopped at the first error. Since [1569](1569-keys-under-a-revoked-ca-kept-voting.md), it also revoked signing keys between the CA and the operator. Both steps take tokens that the thief shares.

**Fix.** `CompleteReissue` revokes all certificates, then publishes, and then revokes the signing keys, which can end the quorum. It retries a rate-limited step until the timeout, and runs every step whatever the earlier ones returned.

**Rejected.** One transaction for all certificates: one invalid entry would block the others.

**Cost.** One method. The previous operator can no longer run `publish-keys` after a `reissue`, because it would be revoked before the publication.

**Tests.** `TestReissueRevokesEveryCertificateAlthoughLaterStepsFail`, and `TestTheftRunbooksEndEveryCopiedCredential`, whose thief exhausts the publication's tokens. Only the tester's script exhausts the epoch's.
