# Abandoned locked blocks hid withdrawals from `restore apply`

**Found by** a model that reread the fixes of [552](0552-apply-passed-a-disk-that-it-had-not-checked.md) and [554](0554-apply-refused-a-lagging-disk.md). Shown in package tests with written WALs, not on real processes.

**Cause.** `apply` compared histories by their last sequence number, which counts locked blocks. A later view can replace those by fewer, other blocks.

| Three locks of view 0 on | View 1 has, on another disk | Before | After |
|---|---|---|---|
| An approver's disk | A block of a principal | `apply` took the approver for later, and lost the block silently | It lists the block, or asks for the source |
| The source | A revocation or a removed grant | Without `--source`, both were lost silently | It asks for the source. With that it lists the revocation, or refuses the source as `approve` does |
| The applying company's disk | An approver's unblock | `apply` refused and listed the lifted block | It applies |

**Fix.** An approval names its latest history instead of a number: the decided block, the digests of the locked ones, and the view. `apply` ranks it against the own disk with the rule that selects a source.
A history that ends in locked blocks covers the disk's withdrawals only if the disk holds those blocks.

**Rejected.** Counting only decided blocks would refuse a disk whenever the approvers hold a confirmed unblock only as a lock.

**Same mistake elsewhere.** The other use of the last sequence number is the warning of `approve` that the disk is later than the plan, which decides nothing.

**Cost.** The approval's unreleased field `known_sequence` is replaced. A company whose WAL no longer names the source's last locked write needs `--skip-own-disk`, in `apply` as already in `approve`.

**Tests.** `TestAbandonedLocksOfApproverHideNoWithdrawal`, `TestAbandonedLocksOfSourceHideNoWithdrawal` and `TestApplyAcceptsAbandonedLocksThatPrecedeUnblock` fail without the fix.
`TestApplyNeedsNoSourceForLockedBlockThatItsDiskHolds` guards against a false refusal.
