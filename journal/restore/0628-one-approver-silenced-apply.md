# One approver could make `restore apply` pass a disk with a removed grant

**Found by** a model tester (`operator3-5`); [554](0554-apply-refused-a-lagging-disk.md) had admitted it as a cost. An approver overstated its history, `apply` took the removal for undone, and that approver read again.

**Cause.** The check believed the latest history that any approval stated. Without `--source`, a liar needed only to state the disk's own last block.

**Fix.** A history counts if the source, the own approval or f+1 approvals reach it. One later approver counts only for its own namespaces and wrapping keys, which it controls anyway.
Otherwise `apply` refuses, lists the withdrawals, and names the approvers that state a later history.

**Rejected.** A certificate for the stated history proves that later blocks exist, but not that they undid anything.

**Cost.** If at most f approvers are later and none owns the namespace, a lifted block stops `apply` until its owner confirms and the company passes `--skip-own-disk`. A company that omits `--source` is asked for it more often.

**Test.** `TestOnlyOwnerOrEnoughApproversSupersedeRemovedGrant` fails without the fix.
