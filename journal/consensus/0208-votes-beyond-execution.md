# With full disks, replicas stopped executing at different blocks

**Found** by a model tester (`known-2`). Two of four replicas kept voting into reused WAL files while their execution waited for checkpoints. No three agreed on the
last keys, so 0.5 to 1.2% of reads failed.

**First attempt.** Stop preparing at three pending checkpoints, and execute up to five. The script passed, but `TestPrimaryBatchesRequestsWhileExecutionLags` failed: a
primary that was merely busy stopped proposing, and was suspected. Exempting the primary would leave q voters of which only q-1 execute.

**Fix.** Nothing changes for 2 s. After that the replica prepares no further block, and executes what is committed, up to six pending checkpoints.

**Cost.** The memory of three more checkpoint intervals on a stuck replica.

**Test.** `TestC6ReadsContinueWhenCheckpointsHangAtDifferentBlocks`.
