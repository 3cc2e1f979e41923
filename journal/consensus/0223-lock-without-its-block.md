# A replica could reply for a block that was not on its disk

**Found** by a model tester as a lead, and confirmed from the code. A replica that had not prepared a block could lock it, and release its result once the lock alone was synced.
An export of that disk then lacked a saved write.

**Fix.** The lock's blocks are logged before it. That costs nothing for blocks that the replica has prepared.

**Test.** `TestO5LockFollowsItsBlockInTheWAL`.
