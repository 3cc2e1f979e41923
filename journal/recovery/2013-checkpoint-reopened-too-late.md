# A checkpoint that was reopened too late was stated again (seed 3000009002)

Found by the simulator's check of statements. It is a regression of 2000.

**Cause.** While the job ran, q members stated a later checkpoint, and the replica forgot the earlier digest. The job's result then pinned that checkpoint, so it was stated without a record.

**Fix.** The result is released unless the checkpoint may still be the certified one.

**Test.** `TestC2CheckpointThatIsReopenedTooLateIsNotStated` fails without the fix. Two drafts passed without it: one delayed the job before its work, and neither was shown to reopen anything.

**Cost.** None.
