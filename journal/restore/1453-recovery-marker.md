# Offline commands stopped at moved data from which the replica had recovered

**Found by** a model tester. After a suspension had erased the keys, an unreadable `corrupt-N/` stopped `backup export` and `restore` for good.

**Cause.** Only key files showed that the replica had installed keys since the move, and they can be erased or be part of the damage.

**Fix.** Once a key that the process has generated is in force, the replica writes `RECOVERED` into each `corrupt-N/` that existed at its start. The file names the cluster and the barrier before that epoch, which follows
everything in the moved data. The commands skip that data if the current history reaches the block. A bare marker would accept an earlier copy of the disk, and so would a marker in data that was put back and moved again,
which `MoveAside` therefore removes. A routine rotation marks the directories that earlier releases have left.

**Tests.** `TestRecoveryIsRecognizedBesideMovedDataWithoutKeys`, `TestOnlyNewKeyMarksMovedDataAsRecovered`, `TestRecoveryMarkerHoldsOnlyForLaterBlocksOfItsClusterAndMove`. The first one used to let the genesis keys
stand for new ones, which no disk can tell from a copy. It now writes the marker, and also checks that an earlier copy is refused.

**Cost.** One small file. A replica that is killed within 3 s of its recovery writes it at its next rotation.
