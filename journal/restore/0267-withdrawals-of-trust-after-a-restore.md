# A restore lifted a suspension

**Found by** a model tester (`operator-5`). A taken-over member that was suspended after the backup voted again, although three approvers' disks held the suspension.

**Cause.** An approval carried only revocations. Removed and limited grants and blocks were lost in the same way, and the manual left them to the operators.

**Fix.** An approval carries all of these, and `apply` prints and applies their union. A disk may be older than the source, so sequence numbers tell a withdrawal from a grant or an unblock that it has not seen.
If a namespace has no room for a block, the grants that overlap it go instead. Requiring f+1 approvals would lose what one surviving disk knows (journal 269).

**Cost.** New fields in an approval. A grant that the lost history removed and gave again may have to be repeated.

**Tests.** `TestRestoreKeepsSuspension`, `TestRestoreKeepsRemovedGrantsAndBlocks` and `TestEarlierDiskWithdrawsNothingThatTheSourceRestored`.
