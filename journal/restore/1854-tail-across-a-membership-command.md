# A source's tail could not cross a membership command

**Found by** a model tester, as the open part of entry 1551. One pending approval after the lagging survivor's last decision made the source impossible to check.

**Cause.** Every tail ended before its first membership command, although only an undecided one must be left out.

**Fix.** A tail keeps such a block if it has a COMMIT certificate or a child, which it gets only once it has executed without ending the epoch. A forged tail that ends the epoch fails at its execution.
An ordinary export has neither, so it is unchanged.

**Tests.** `TestLaggingSurvivorConfirmsSourceAfterMembershipCommand` fails without the fix, and `TestSourceWhoseTailEndsTheEpochIsRefused` without the guard.

**Cost.** An approver of v0.4.0 refuses the plan for such a file.

**The script `followup-12`.** Its command line is the cause. It asks the lagging disk alone for a state that includes a write which that disk never received. With the runbook's `--with-later-blocks`, the same scenario passes step 4 and keeps that write.

**Open.** A checkpoint deletes the blocks before it, and a disk stores no quorum's signatures of its digest. A check across one needs those signatures in the WAL, which was not attempted. A tail also has the certificate of one epoch only.
`TestLaggingSurvivorConfirmsSourceOfLaterEpoch` is expected to fail.
