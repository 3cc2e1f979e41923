# A second issuer with the files from before `reissue` kept its replica from starting

**Found by** a model tester (core3-5). About half of the starts never listened, although the first issuer was healthy.

**Cause.** `reissue` replaces the enrollment credential, so the stale issuer denied it. A denial ended the call, and each retry began at the same issuer.

**Fix.** A replica that asks for a certificate tries the next issuer after a denial, which depends only on that issuer's `enrollment_certificate_file`. Reports of the WAL position already go to all issuers.
Other denials stay final: they come from the cluster, the root or login rules that all issuers must share.

**Cost.** A replica with a wrong credential asks every issuer.

**Test.** `TestReplicaAvoidsIssuerWithOtherEnrollmentCertificate`.
