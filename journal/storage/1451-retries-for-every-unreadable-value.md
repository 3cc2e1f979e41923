# The repair of an unreadable range took 0.8 s per value

**Found by** a model tester (`core-2`). With 64 KiB of one value file returning `EIO`, a replica did not vote for minutes.

**Cause.** `diskfile.ReadAt` tries five times to outlast a transient error, and a repair reads each value of a chunk in turn. Nothing remembered that the file had already failed.

**Fix.** Every read of a value file goes through its `diskfile.ReadFailures`. For 10 s after a failure, no read of that file is repeated. A page whose own read has failed is not read for 1 s, because a real
disk can take seconds to report a bad sector. That covers the repair, the sweep and the values that are served to peers.

**Tests.** `TestRepairOfUnreadableFileWaitsForRetriesOnce`, `TestReadFailuresSpareBadPagesAndForgetThem`.

**Cost.** One atomic load per read. After an error of over 0.8 s, a further transient one in the same file counts as damage at once, and is repaired from the peers.
