# The audit of reads renewed its certificate through a status call

**Found by** a model that read the fix for certificates from before a clock correction. `ListAuditReads` first asked every replica for its status, and renewed only if q of them refused that.
So with more than f replicas down it never renewed, although it needs no quorum. Not shown on real processes.

**Fix.** Each page goes through `runAdmitted`, and is repeated with a new certificate after its replica's refusal. A liar's refusal can only renew a certificate that is from the future anyway.

**Same mistake elsewhere.** The audit of changes starts with an ordinary read, which renews.

**Test.** `TestO8AuditOfReadsRenewsCertificateFromBeforeClockCorrection` now requires a page from a replica that refuses only the fetch, and fails without the fix.
