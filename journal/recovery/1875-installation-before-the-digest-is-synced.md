# A snapshot overwrote a checkpoint whose digest was not synced

Found by the simulator's check of statements against the disk (1873), in seed 1026914.

**Symptom.** A replica saves and states a checkpoint, installs a snapshot, and loses power before its next WAL sync. It then no longer states that checkpoint, although it is the last one that q members state.
The script's lagging members still catch up, so no halt was shown.

**Cause.** `persistNextCheckpoint` waits for the sync of the previous digest, but `startInstallation` does not.

**Fix.** The installation's job starts after the WAL's sync.

**Test.** `TestCheckpointStaysStatedAfterPowerLossThatFollowsInstallation`, which fails without the fix. The strict check of statements is in force.

**Cost.** At most one WAL sync per installation. A replica whose WAL hangs installs no snapshot.
