# `status` never replaced a certificate from the future

**Found by** a model tester, as a lead on journal 446. After a correction of the clocks, `heptad status` exited with 6.

**Cause.** It asks each replica directly, outside the loop that renews after a refusal. So did the check that precedes the approval of a protocol version.

**Fix.** Both count a quorum's refusals as that of a read. If no renewal helps, `status` prints the refusals as before. A session with a JWT now also logs in again for it.

**The same mistake elsewhere** (from the code). `audit reads` had it, and now asks for statuses first if its certificate lies in the future. The commands for changes and backups call replicas directly only after a read or a write.

**Cost.** With a refused certificate and no issuer, `status` prints its table only at its timeout.

**Tests.** `TestO8StatusRenewsCertificateFromBeforeClockCorrection` and `TestO8AuditOfReadsRenewsCertificateFromBeforeClockCorrection`, which fail without the fix.
