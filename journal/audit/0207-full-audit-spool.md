# A full disk did not show while checkpoints waited for the audit spool

**Found** by a model tester (`known-2-readiness`). With all writes stalled, `/readyz` was 200 and `disk_full` 0.

**Cause.** A checkpoint first waits for the audit spool, whose loop discarded its errors. So the state store never tried a write.

**Fix.** The loop reports each failure, as the WAL and the key files do. [205](../operations/0205-health-from-progress.md) covers the stall itself, whatever its cause.

**Cost.** None.

**Test.** `TestCheckpointThatWaitsForAuditSpoolReportsFullDisk`.
