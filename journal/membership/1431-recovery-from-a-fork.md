# A replica on a fork never recovered (`member-3`)

Found by a model tester, with 1305.

**Symptom.** After the repair, the two forked replicas stayed out of service without an error, or exited at every start with a diverged checkpoint.

**Cause.** They learned the later list and stopped answering, but no fetched range continued their head, and a snapshot cannot take a replica back to a lower epoch.

**Fix.** C9. While its list is superseded, a replica asks once a second for the last block that both sides have executed. f+1 other digests, a contradicted checkpoint, or a snapshot without its epoch end the node with `ErrForked`.
The disk moves to `corrupt-N/`, where the fork's writes stay, and the replica recovers.

**Wrong guesses.** I took the block digests to be enough. With a rotation on the fork, both sides had a checkpoint at one sequence number, and O6 stopped the process first in 1 of 8 runs.
The first test also halted: the forked peers showed the three rolled-back members the votes of their images, so five of seven replicas were recovering. That is correct beyond f.

**Rejected.** Doing this for every contradiction: beyond f faults, the replica may hold the only true log, and an operator should decide.

**Test.** `TestC9ReplicasOnForkRecover`, with a short fork, a long one and one from before the retained log.

**Cost.** One small query a second while a list is superseded.

**This fix caused a bug,** which a model tester found. After a removal and a return, a lagging replica learned the list of six, whose f is 1, and two liars made it move its disk aside.
The threshold is now q-f of the larger of its two lists, also for O6 (`TestC9LiarsCannotReportForkUnderSmallerList`).
By its reading, one status with a later list also turned O6's stop into a recovery, so that takes the whole threshold too. No test covers that.

**Open.** A fork that has changed its own member list is not noticed, because its list does not look superseded.
