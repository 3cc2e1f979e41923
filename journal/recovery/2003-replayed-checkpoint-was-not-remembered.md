# A replayed checkpoint was stated without a durable digest (seed 3000000651)

Found by the simulator's check of statements, among new seeds. No wrong answer or halt followed from it.

**Cause.** A replica that has lost its store's newest files replays its WAL, and saves earlier checkpoints again. `addSnapshot` remembered only a digest above all others, so the replica stated those checkpoints, overwrote them, and would have forgotten them at a restart.

**Fix.** Every saved checkpoint is inserted into the remembered digests, in order.

**Test.** `TestC2ReplayedCheckpointIsStatedDurably` fails without the fix, and needs no seed. My first version had the simulator's short WAL segments, so the replica rebuilt its state instead.

**Cost.** None.
