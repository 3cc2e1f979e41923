# Audit logs that an earlier release wrote outlived a restore, or were archived whole

**Found by** a model tester (fixes6-4; journal 413 fixed marked logs). The last row was its lead, which another showed (operator2-3). On real processes with a separate `audit_directory`:

| Order | Before: reads of the previous, and of the current cluster | After |
|---|---|---|
| 508d104 runs, this release restores | 3, 3 | 0, 3 |
| 508d104 restores, then the upgrade | 3, 3 | 0, 3 |
| Upgrade, going back, second upgrade | 0, 0, and all changes gone | 0, 3 |

**Cause.** Earlier releases neither write nor read the marker, so neither its absence nor another ID says who wrote the records.

**Fix.** The plan does. No earlier release runs a cluster of this release's plan, so a log without that cluster's marker is archived whole. For that to hold, such a cluster
now syncs its marker before its first record. Under an earlier release's plan the log is divided by segment, because no two processes share one:
changes by their sequence numbers, reads by the plan's time.

**Not built.** A read record names no cluster. If an earlier release planned the restore and, against the runbook, a replica kept running afterward, the segments that it started later stay.
Following `restart` records would find those, but one lost record would then archive the current cluster's reads.
A replica of the previous cluster that restarted after the plan's time leaves the same records as the restored one, so no rule divides every log.
Take two runs with a `restart` record after the plan's time, a get, and a second `restart`. In one the restore is applied before the first start, and in the other before the second.
A record holds only its kind, time, reader, target and requested version, and a get changes no state. So the logs are equal, but the get belongs to another cluster in each. `TestReadsOfPreviousClusterAfterEarlierReleasesPlanAreArchived` is expected to fail.

**Cost.** After a restore, a full audit disk raises its alarm before the first record instead of at it. A divided read log starts with a `gap`. The division reads each archived segment of changes once.

**Tests.** `TestUnmarkedLogOfPreviousClusterIsArchived`, `TestUpgradeDividesLogsThatEarlierReleaseContinuedAfterRestore` and `TestRestoredClusterWritesNoRecordBeforeItsMarker` fail without the fix.
