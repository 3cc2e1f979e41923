# Reads from a replaced state

**Found by** a model tester. Three replicas replaced a damaged state while two lagged, and gets returned version 1 after version 2 was saved.

**Cause.** The machine publishes each block that it repeats after the checkpoint. The guard applied only to reads of the latest state, but a frame names a sequence number,
and took it from the regressed machine. Admission, chain verification and peers' bindings had no guard.

**Fix.** `replacementPhase` marks the interval. `updateVoting` stops serving, and `GetExecutedSequence` never decreases. Reads, admission and chain verification discard a result
if the phase changed while they ran, because a whole replacement can fall between two steps of another goroutine. New bindings and the start of an epoch wait.

**Test.** `TestReplacingReplicaAdmitsNoRequestOrRevokedBinding` continues the simulation inside the installation's job. The simulator had missed the bug because its jobs are atomic.

**Failed attempt.** A simulator script with three replacing and two lagging replicas passed without the fix too: its get found no quorum during the replacement, for an unknown reason.
It was dropped. So the test covers the floor that a frame takes, but sends no frame.

**Cost.** The replica refuses reads and writes until it has repeated its blocks. It still votes.

**Not covered.** A replica that rebuilds its state checks bindings against the genesis state, like one with an empty disk.
