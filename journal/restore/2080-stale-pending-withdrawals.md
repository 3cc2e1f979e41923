# A stale `pending-withdrawals.bin` repeated lifted blocks

**Found by** a model tester (`oper4-1`), against entry 1545. A company returned after two restores, needed no confirmation, and lifted a block. The next restore lost nothing, but applied that block again, and held a grant that had been removed and given again.

**Cause.** As in entry 1932, only a confirmation deleted the file. By reading, a later `restore confirm --clear` of that company also sent it in the same cluster.

**Fix** (`loadEarlierWithdrawals`). `approve`, `apply` and `enter` drop the file's entries if the source has the company as confirmed. `restore confirm` leaves them out for a company that the plan lists as removed and the cluster as confirmed.

**Rejected.** The condition of entry 1932 alone would lose withdrawals in two cases:

- An interrupted `apply` has already rewritten the file for the new restore, and archived the disk. The archived copy of the present genesis file now shows that.
- Without a source, the disk can hold a confirmation that the restore loses. It now counts only if every source includes it.

**Tests.** `TestFurtherRestoreKeepsPendingWithdrawalsOnlyOfUnconfirmedCompany`, `TestApplyWithoutSourceDeletesPendingWithdrawalsOnlyIfDiskShowsConfirmation`, `TestReturnedCompanyThatNeedsNoConfirmationSendsNoPendingWithdrawal`
and `TestInterruptedApplyKeepsWithdrawalsOfArchivedDisk` fail without the fix. The last also fails with the rejected condition. `TestConfirmationOnDiskCountsOnlyIfEverySourceHoldsIt` covers the second case.

**Cost.** None: no format changes.

**Limit.** If neither a source nor the disk shows the confirmation, the entries stay, because a false denial is safer than a lost withdrawal.
