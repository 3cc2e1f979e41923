# A transfer that the log overtook pinned a checkpoint

**Found** by a model tester (`storage-3`). Purged ciphertext stayed in a value file until the next restart.

**Cause.** The abort ran on the node's goroutine while the manifest's job had yet to create the restore.

**Fix.** The job stores the restore in the transfer, and the abort is a later job of the same lane.

**Cost.** None.

**Test.** `TestC2TransferThatTheLogOvertakesPinsNoCheckpoint`.
