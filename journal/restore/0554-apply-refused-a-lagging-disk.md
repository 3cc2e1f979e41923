# `restore apply` refused a disk with a block that had been lifted

**Found by** a model tester (`fixes11-2`), as a regression of [522](0522-withdrawals-on-a-disk-that-did-not-approve.md). A company's disk held a block but not the later unblock. `apply` refused, and its remedy would have brought the block back.

**Cause.** The check compared the disk with the approvals' lists, which do not show that an approver has seen a withdrawal undone.

**Fix.** If an approver knows a later block than the disk, only revocations and the member list are compared. Those are never undone.

**Cost.** An approver that omits a block and overstates what it knows is not caught by this check. The company's own approval still keeps the block.

**Test.** `TestApplyAcceptsDiskWithBlockThatApproverKnowsToBeLifted`.
