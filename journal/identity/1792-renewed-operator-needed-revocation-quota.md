# A reissue could not revoke a renewed operator beyond the quota

**Found by** a model tester (`oper3-25`). A thief filled a low quota of revocations. The company's copy of the operator had been renewed, so every `publish-keys` failed, and the stolen key kept its access.

**Cause.** A renewal overwrites the certificate that the root has signed, and only that one is exempt from the quota.

**Fix.** Each command that creates the first operator also writes `keys/operator-certificate.pem`. `reissue` schedules it in place of its renewal, which it covers.

**Limit.** An operator that v0.4.0 created has no such file. With a full quota, end it with `revoke-issued-before`.

**Cost.** One public file.

**Test.** `TestReissueSchedulesRootSignedCertificateOfRenewedOperator`, which fails without the fix.

**Known issue,** listed after a review. `TestReissueNeedsNoQuotaForRenewedOperatorOfEarlierRelease` shows the limit. No fix was tried.
