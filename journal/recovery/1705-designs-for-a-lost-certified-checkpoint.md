# Designs for a certified checkpoint that restarts lose (open)

1436 left this case, and `TestCertifiedCheckpointIsServedAfterAllItsHoldersRestart` shows that it halts five correct members. Three of them state the certified checkpoint X, but after a restart each holds only its latest.
One has skipped Y1 by a snapshot, and another has not reached Y2, so neither has three statements. The other two lag before X, and the log is gone. I wrote no code for any of these designs then. 2000 built the first, whose obstacle was a wrong guess.

| Design | Obstacle |
|---|---|
| Keep X on disk until a later checkpoint is certified | The store has one durable state, and pins live in memory. It needs a second index and a rule for its value files, which changes the stored format. This is the sound one |
| Persist a checkpoint only once it is certified, and state its digest before | The digest is computed while it is persisted. Execution also waits for three pending checkpoints, so two silent liars and one lagging member would stop it |
| A member that states X never skips a checkpoint. The lowest of the three latest checkpoints then has three statements | It cannot know whether it counts for X. One member's word that the log is gone must allow a snapshot, and a liar can say that. Damage needs snapshots too |
| Let the member at Y1 commit the blocks that it has locked, on two confirmations | Two liars with retired keys could then commit a block that a view change drops (K6) |
| Let the member that skipped Y1 check it by executing the later blocks | Reaching Y2 does not prove Y1, because the blocks overwrite what was forged |
