# A reconnection discarded a catch-up

**Found by** a model tester (`fixes9-3`), as a remainder of [550](0550-transfer-that-outlasts-the-log.md). A replica whose link was reset every 30 s fetched snapshots without end.

**Cause.** Three things lasted only as long as a peer's status, which ends with its connection: the sources' lease on the log, the receiver's transfer, and its preference for the log after a snapshot.

**Fix.** A source keeps the lease for 15 s. A transfer that has its manifest waits 5 s for a source. A replica that hears too few members does not take itself for caught up.

The test then showed a fourth: the lease ended at a lag of 64 blocks, which the retained log need not hold. It now lasts until the replica has caught up.

**Wrong guess.** Restarting the stall timeout during that wait would let a liar that alone claims a checkpoint leave and return forever. The timeout is extended once per stored part instead.

**Cost.** A transfer whose sources are really gone starts over 5 s later.

**Test.** `TestC2TransferThatOutlastsRetainedLogIsTheOnlyOne` cuts the link in each phase.
