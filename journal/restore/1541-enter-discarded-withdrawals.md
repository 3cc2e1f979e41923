# `company enter` discarded a returning company's withdrawals

**Found by** a model tester (`restore-4`). A company revoked, blocked and ungranted three workloads, was removed, and missed a restore of an earlier backup. After its return and confirmation, all three read again.

**Cause.** `enter` archived the disks without saving anything, which is right only if the source already holds the removal.

**Fix.** Every switch to a restored cluster saves the pending withdrawals. Without a source, it takes revocations and blocks from the replica's disk, and all kinds from the journal of whichever earlier cluster the issuer was in. The runbook names the confirmation.

**Tests.** `TestEnterKeepsJournaledRevocationForConfirmation` and `TestEnterKeepsWithdrawalsThatOnlyDiskHolds` fail without the fix.

**Cost.** `enter` replays the old disk, and stops if that is unreadable.

**Open.** A removed grant leaves no record on a disk, so it needs the journal. Comparing the disk with the running cluster at the confirmation would close that. `TestEnterKeepsRemovedGrantThatOnlyDiskHolds` is expected to fail.
