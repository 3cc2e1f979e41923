# An external certificate's subject decided what was revoked

**Found** by a model tester (identity-6). A workload certificate with `OU=first-key:` and the issuer CA's fingerprint made `revoke-certificate` revoke
that CA; with the root's, it could not be revoked.

**Cause.** The client believed the lineage in any subject.

**Fix.** It believes it only for a workload or operator whose signer is an issuer's CA directly under the company's root. The signer comes from the
file's chain or else from the issuer's TLS handshake, so a lone renewed certificate still works. The issuer name alone would not do, because an
external CA can give it to a CA below itself. The command prints both fingerprints. Verifiers also read the lineage, but there it can only revoke its
own bearer.

**Cost.** A lone renewed certificate of an earlier CA is refused until its chain is given. Not covered: a CA can certify someone else's public key,
and revoking that certificate revokes that key. Nobody can use such a certificate.

**Test.** `TestSubjectOfExternalCertificateDoesNotDecideWhatIsRevoked`, `TestRenewedCertificateWithoutItsChainRevokesItsSeries`.
