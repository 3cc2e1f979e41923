# A restart forgot that a pair was exposed

**Found by** a model tester, as the limit of [1576](1576-pair-from-before-a-revocation.md). A pair that was on the disk at a revocation stayed in force for a whole rotation interval.

**Cause.** Only the process that had seen the revocation knew of it. Saving its marks would not do: a replica that catches up by a snapshot sees no revocation. Neither does any replica if one block revokes a key and installs the pair.

**Fix.** A signing certificate's epoch claim holds the member's keys at the time of its request. If they differ from those that the pair has replaced, a revocation came in between. `IsRotationRequested` derives that from the stored epochs, under every revision, in place of the marks.
Epochs do not show the order within a block, so from revision 4 (`ExposedPairs`) the installation itself requests a rotation.

**Cost.** A few epoch records are read per block with a membership command. A pair whose request crossed a revocation is replaced once, although it was never on the disk.

**Tests.** `TestPairThatIsInstalledAfterRevocationIsReplacedAfterRestart`, `TestPairThatPrecedesRevocationNeedsRotation` and `TestPairThatFollowsRevocationInItsBlockNeedsRotation`. Each fails without the fix.

**Limit.** Under protocol version 1, a pair that is installed in the block of the revocation stays until the next rotation.
