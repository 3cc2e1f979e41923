# A restart took the frame of a failed sync for durable

**Found** by a model tester (`storage-2`). On a thin volume a WAL sync failed, the replica restarted and voted, and the next clean reboot found a hole in
synced data. On three hosts that halted the cluster.

**Cause.** After a failed writeback Linux marks the pages clean and keeps them. `wal.Open` read the frame from the cache, and its `fdatasync` wrote nothing.

**Fix.** `resumeSegment` writes the last frame again, unless a sync marker follows it. Dropping the cached pages was the alternative; `fadvise` is only advice,
and does not exist on macOS.

**Elsewhere.** New segments, key files, index files and the owner file get their names only after a sync, so a failed one leaves a temporary file. The audit log
already writes its unsynced frames again, to new segments. The issuer's store is Pebble's, which was not examined.

**Cost.** One write of up to 16 MiB at a start that follows a crash. On a full copy-on-write file system that start fails until there is space.

**Test.** `TestFrameOfFailedSyncIsDurableAfterRestart`, on a file system that models the clean pages. It fails each sync of the WAL's crash scenario in turn, across new and reused segments,
then restarts and reboots. That sweep guards the kind, because the simulator replaces the WAL by a list of records, in which a surviving record is durable by definition.
