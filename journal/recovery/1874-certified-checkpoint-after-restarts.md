# Restarts leave nobody who serves the certified checkpoint

Predicted in 1436, and shown in the simulator, but not on real processes. Fixed in 2000.

**Symptom.** Two members miss a rotation and 20 puts. Two liars make one of the other three skip a checkpoint, and stop. After a restart of those three, five correct members with intact disks save nothing. If one of the three keeps running, service resumes.

**Cause.** Each of the two latest checkpoints has two statements. All three state the certified one, but only as released, because a store reopens only its latest checkpoint. Their WALs start after the lagging members' blocks.

**Fix.** None yet. 1705 has the designs.

**Test.** `TestCertifiedCheckpointIsServedAfterAllItsHoldersRestart`, an expected failure.
