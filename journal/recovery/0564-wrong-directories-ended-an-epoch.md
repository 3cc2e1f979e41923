# Statements from wrong directories ended an epoch, and one lost disk then halted the cluster

**Found by** the simulator (seed 1700007762). Two of four members had locked a barrier when they started on empty directories. They caught up there and stated that they had executed it, so the other two left the epoch.
One of those lost its disk, and the right disks came back. The last member no longer voted in the old epoch, and could not confirm the barrier alone. No start could end that halt, although only one disk was lost.

**Cause.** M2 counted members whose disk may be replaced by an earlier one without counting as a fault ([201](0201-right-disks-put-back.md)).

**Fix.** A recovering member does not count toward M2's quorum, not even for itself, since f+1 statements of a later epoch also end one.

**Elsewhere.** Such members also count toward a certified checkpoint, after which the log is truncated. Within one epoch that is harmless: a quorum has the blocks or the checkpoint, and still votes. This was read, not tested, and was wrong ([566](0566-wrong-directory-certified-a-checkpoint.md)).
Their statements of executed blocks and digests are true wherever they are made.

**Cost.** Beside a recovering member, a barrier waits until q others have executed it, not q-1. By the code, a replaced member that stops during its hand-over beside f recovering ones must now be started again ([227](../membership/0227-hand-over-and-return.md)).

**Test.** `TestM2StatementsFromWrongDirectoriesEndNoEpoch`. A model tester halted the parent commit on real processes in the fifth round of such faults, in one run. The fix served within 5.4 s in all of 188 rounds.

**A regression of the first version** (five of about 35,000 seeds). It excluded every member that stated `is_recovering`, as one with a distrusted key does too. A liar can forge such a vote with a key that the barrier has retired,
so it could halt the hand-over for good. The model tester's liars did not do that. A new field of `Status` now marks a recovery of the disk, and only that is excluded. The seeds are in `regressionSeeds`.
