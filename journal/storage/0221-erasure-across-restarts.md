# Restarts postponed erasure

**Known** since [121](0121-erasure-time.md). A pass began 20 minutes after a start, so a replica that restarted more often erased nothing.

**Fix.** The first pass begins at once. No new record is needed, because the sweep's position is already durable.

**Cost.** One pass per start, at up to 1 MiB/s.

**Test.** `TestRestartsDoNotPostponeErasure`. `TestDeletedValuesLeaveFilesOfIdleStore` still deletes just after a pass has begun, which is now the first one.
