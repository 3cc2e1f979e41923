# A replica entered recovery with an intact disk (seed 2770013543)

Found by the simulator at ef215f95.

**Symptom.** Two of four replicas of a restored cluster started on empty directories. When the right disks were back, one of them voted for keys that it lacked.

**Cause.** A recovering replica sends INSTALL-KEYS only while q others can vote, so that the command cannot wait for the right disk. Epoch 0 of a restored cluster lists no key,
so the second empty directory reported no recovery until its first snapshot, and was counted. The primary proposed the command, and only the right disks completed its quorum.

**Fix.** `hasVotingQuorum` counts only members that report the replica's epoch or a later one.

**Wrong guess.** I first blamed the Byzantine member for withholding its vote, and designed a rule under which a replica declines a block with its own unknown keys. The trace showed that two directories were wrong, and not one.

**Test.** `TestC5EmptyDirectoryAfterRestoreCompletesNoVotingQuorum`. Its first version passed without the fix, because the snapshot arrived before the two had met C4.

**Cost.** A recovery waits until q others have reached its epoch.
