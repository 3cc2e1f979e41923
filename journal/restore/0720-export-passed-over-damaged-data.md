# `backup export` passed over damaged data that was later than its result

**Found by** a model tester, as a lead. It is the remainder of [620](0620-restore-ignored-data-that-was-moved-aside.md), whose fix stopped `plan`, `approve` and `apply` but let the export continue.

On four real companies, with one flipped bit in an index that the replica then moved to `corrupt-1/`:

| `current/` | Before | After |
|---|---|---|
| Empty | "data directory holds no data" | It names `corrupt-1` and the damaged file |
| An earlier copy that the operator has put back | Exit status 0, with sequence 5 instead of 9 | The same error |

**Cause.** The export discarded the error about unreadable moved data, and used `current/` if a value in the moved data was damaged. The operator could not tell that the disk had held later writes,
or that a second `corrupt-N/` or a corrected permission would yield them.

**Fix.** The export stops as the other commands do. Once the directory is moved out, it exports the latest of the rest. `--sequence` still uses any data that reproduces the number, because the state is the same.

**Wrong guess.** That alone left the second row as it was, also for `approve`, which would lose withdrawals silently. The copy holds its own active key, which 620 took for proof of a recovery.
The key now counts only if the moved data holds neither that key nor a later generation. A first version let a copy pass if the moved data had lost its key files too; it must now hold a readable one.

**Rejected.** A warning: a script would still take the earlier state for the disk's last.

**Cost.** With damaged moved data, an export needs one more step. This reverses half of 620's second fix.

**Tests.** `TestExportReportsUnreadableMovedData`, `TestExportReportsDamagedValueInLaterMovedData` and `TestEarlierCopyBesideUnreadableDataIsNoRecovery` fail without the fix. `TestOnlyKeyGeneratedAfterMoveShowsRecovery` covers the generations.
