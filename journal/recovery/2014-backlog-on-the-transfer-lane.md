# A backlog of the peers' transfer lanes kept a replica behind (seed 3000008575, open)

Found among the simulator's new seeds. The cluster served throughout.

**Symptom.** A replica installed three snapshots in ten seconds, and never reached the head. Its peers answered requests for the spilled log and for snapshot parts after 1 to 1.7 s, by when it had chosen a new snapshot.

**Cause, from the trace.** In this seed every job of the transfer lane takes about 20 ms, and there is a checkpoint every three blocks, or 30 ms. The peers release each checkpoint on that lane, and spill the log for the lagging member there too, so their queues grow.
A script without a seed catches up in 0.2 s with jobs of 20 ms, and not in 10 s with jobs of 25 ms. Real checkpoints are seconds apart, so this needs a disk that is far slower than the log.

**No fix was tried.** Serving requests before spills would need an order between reads and releases that the lane now gives for free.

**Test.** `TestReplicaCatchesUpFromPeersWithBackloggedTransferLanes`, an expected failure.
