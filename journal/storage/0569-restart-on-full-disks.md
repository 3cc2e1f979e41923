# Open: replicas that restart on full disks answer no read

**Found by** a model tester (`core4-3`). With three full disks, an old key stayed readable. After those three replicas had restarted, it was not, until 0.3 s after they had space.

**Wrong guess.** That a lock's decision had not fitted. A script for that passes: a restored lock lets the replica execute its block without a sync.

**Cause**, inferred from the logs of a rerun. All seven had executed the same block, and the three had failed at a segment switch. Their lock on the next block was probably durable, while its COMMIT waited for the failed batch.
After a restart a replica answers only once it has executed its lock, because it may have confirmed that block (O5). The block cannot commit, since no vote is sent before the start's new segment is synced.

**Not attempted.** Reporting the durable part of a failed batch would remove this trigger, but not a lock whose block lacks other votes. Answering beside such a lock would change the rule on which P2 rests. No time was left to test either.

**Test.** `TestOtherKeysAreReadableAfterRestartOnFullDisks` is expected to fail. Its disks complete no sync, which is how a full one looks to the protocol.
