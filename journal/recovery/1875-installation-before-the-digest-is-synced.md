# A snapshot overwrote a checkpoint whose digest was not synced

Found by the simulator's check of statements against the disk (1873), in seed 1026914. **Open.**

**Symptom.** A replica saves and states a checkpoint, installs a snapshot, and loses power before its next WAL sync. It then no longer states that checkpoint, although it is the last one that q members state.
The script's lagging members still catch up, so no halt was shown.

**Cause.** `persistNextCheckpoint` waits for the sync of the previous digest, but `startInstallation` does not.

**Fix.** Starting the installation's job with `RunAfterSync` makes the test pass. That was tried in an overlay, with the simulator's tests of C1 and C2 only.

**Test.** `TestCheckpointStaysStatedAfterPowerLossThatFollowsInstallation`, an expected failure.
