# Pinned checkpoints outlast a restart

This fixes the permanent halt of 1874, which a model developer had predicted in 1436 and then shown in the simulator.

**Symptom.** Two liars make three correct members differ on their latest checkpoints. After those three restart, nobody serves the last one that they all state, and two lagging members can never catch up.

**Wrong guess.** 1705 says that keeping that checkpoint needs a second index and a new format. I had not read the store. Its index files are a log, so `rebuildRanges` gives the version after any file
whose predecessors still exist, and a pin already kept its value files. Only two deletions were in the way: that of obsolete index files at a commit, and that of unreferenced files at a start.

**Fix.** A version with snapshots keeps its index files. A start pins all files, until q members state its checkpoint or a later one. The WAL's digests name their store versions in a new optional field.
The node opens one again only if c members state it and a member lags behind it, and checks its digest.

**Rejected.**

- A marker file for the certified checkpoint. It needs a sync of its own, in order with the WAL's. The digest's record already precedes the next commit.
- Opening the version at every start. The WAL nearly always lists two digests, so each start would build two indexes.
- Allowing a snapshot only if c members lack the next block. One correct member that has installed a snapshot and two liars are c.

**Tests.** `TestCertifiedCheckpointIsServedAfterAllItsHoldersRestart`, with one and three restarts, and a mutant without the reopening. `TestPinnedVersionOutlastsCommitsInstallationsAndRestarts` covers the real store.

**Changed test.** `TestRestoreReplacesFilesThatWereDamagedBeforeStart` removes the only needed index file. The pinned empty version now survived that, so the store opened at it.
A store with several index files could always open at an earlier version, and `checkStateReachesLog` catches that. The test now releases the pin first, and `TestStoreWithoutItsNewestIndexFilesOpensWholePinnedVersion` has the other case.

**Cost.** The index files of up to four earlier checkpoints stay. A restart no longer frees the files of pinned checkpoints at once, which matters on a full disk. A reopened checkpoint has its own index, about 200 MB for 2,000,000 keys by the figures in `storage.md`; I did not measure that.

**Limit.** Checkpoints that v0.4.0 had pinned are gone at the upgrade, and a rebuild (C7) releases them. A cluster that is halted in that way still needs a restore.
