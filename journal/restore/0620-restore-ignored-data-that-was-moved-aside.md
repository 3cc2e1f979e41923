# A restore ignored data that the replica had moved aside

**Found by** a model tester, and left open in [552](0552-apply-passed-a-disk-that-it-had-not-checked.md). A replica that finds damage moves `current/` to `corrupt-N/`. Without a quorum it never recovers, and the restore read only the empty `current/`.
So the same damage stopped `apply` before the replica's next start, and passed silently after it.

**Same mistake elsewhere.** `plan`, `approve` and `backup export` read the disk through the same function. `approve` only warned that the directory was empty, and not even that after a partial recovery.

**Fix.** All four replay each `corrupt-N/` too, and use the latest history. If one is unreadable, `plan`, `approve` and `apply` stop and name it, unless `current/` holds the active key of its own last epoch.
That key was generated after the move, so the recovery has passed everything that the moved data had decided. Data of another cluster is ignored.

On four real companies, with a revocation after the backup:

| One flipped bit in | Before | After |
|---|---|---|
| The index | The dry run passes | It names `corrupt-1` |
| A key file | Not run | It lists the revocation, and the company's approval keeps it |
| The index, and the replica has recovered | Not run | It passes |

**Rejected.** Refusing whenever `corrupt-N/` exists would stop a restore for damage that was repaired months ago, and lead operators to `--skip-own-disk`, which skips the good data too. File times would depend on clocks and on how the directory was copied.

**Cost.** With moved data, each command replays every directory once more. A member that has recovered but holds no key, such as a suspended one, must move unreadable old data out of the directory.

**Tests.** `TestApplyReportsDataThatWasMovedAside`, `TestApprovalKeepsRevocationInDataThatWasMovedAside`, `TestRestoreReportsUnreadableDataThatWasMovedAside` and `TestRestoreIgnoresUnreadableDataThatRecoveryHasReplaced` fail without the fix.
`TestRestoreIgnoresMovedDataOfPreviousCluster` guards against a false refusal.

## Regression: `backup export` failed although the current data was intact

**Found by** a model tester, as a lead, and confirmed with package tests. The selection reads only the values that the replay needs, so it chose moved data with a later history and a damaged value. The export then failed on that value.

**Same mistake elsewhere.** It also chose moved data whose checkpoint was past `--sequence`.

**Fix.** In both cases the export uses the current data. Another error, such as a full disk, still fails, so that it does not yield an earlier state. If both fail, the error names the moved directory.

**Tests.** `TestExportUsesCurrentDataForSequenceBeforeMovedCheckpoint` fails without the fix. [720](0720-export-passed-over-damaged-data.md) replaced the fallback for a damaged value by an error.
