# The previous member list kept its quorum (`member-3`)

Found by a model tester, with unchanged binaries.

**Symptom.** Six voters added a seventh while two were down. Two others later started from old images, and with those two forked the log. With `--replace`, the removed company took part.

**Cause.** M2 needed q of the previous voters. The others, the removed one and the new list's f' faulty members can be q again.

**Fix.** The previous list has no quorum once n-q+f'+1 remaining voters have left it (`ComputeRetirementSize`).

- The hand-over waits for that many. For additions and removals, f silent members cannot prevent that.
- Waiting there halts the cluster, so a candidate sends its INSTALL-KEYS only once that many report its epoch. My first version also withheld repetitions, which left a lost command unsent (`TestR7ListIsNotSavedBeforeItHasCommittedBlock`).

**What is impossible.** A replacement among 3f+1 needs 2f+1 of the 3f remaining voters. Let f of them fall silent just as the promotion is ordered. If they have crashed, the cluster must go on. If they are only cut off, they, the replaced company and
f members that lie later are a previous quorum, which must serve because it cannot tell itself from a cluster with f crashes. The others cannot distinguish the two cases. So a replacement cannot both be safe and complete while f others stay silent.
The hand-over needs one fewer there, and only the candidate's wait protects a replacement: the cut must now fall between its check and the barrier.

I first wrote that a joint configuration only moves the problem. A model tester showed that to be wrong: a first step that removes nobody is safe, and the removal can then wait for a durable fact.
An addition followed by a removal does that (1430). `--replace` still does both in one step, because released clients verify that step.

**Tests.** `TestM9CandidateWaitsWhilePreviousListWouldKeepItsQuorum`, `TestM2LargerListStartsOnlyOncePreviousListHasNoQuorum`, `TestM9FaultyMembersCannotBlockTheirOwnReplacement`.
`TestReplacementStartsOnlyOncePreviousListHasNoQuorum` is expected to fail. `TestHandOverFinishesWithoutTheReplacedMember` now stops its member after the candidate's check, or no hand-over would begin.

**Cost.** f members that are down delay the replacement of another member, though not their own, nor any removal.

**Not done.** After growth to seven, two Byzantine members are f+1 of the previous list for a replica that still has it; a threshold of q-f would cover that.

**A model tester broke this fix.** Seven voters add an eighth and then remove another, while two are down. Each hand-over meets its own bound, but the first one counted the member that the second removes.
The log forked on real processes as before. The bound must hold for every earlier list, and not only for the previous one: see 1430, and 1431 for the recovery from a fork.

**The simulator met that cost** with seed 11024476, after an unrelated change of the schedule: among four voters, a liar stayed in recovery, so the replacement of another member waited for good.
The simulator now accepts a pending promotion if the correct voters that remain are too few, and still requires writes and reads. A time limit on the wait would only have postponed the fork.

**Two reproductions of earlier bugs now fail in their set-up,** because they replace a member while f others are down. They contradict this bug's `--replace` case, which has the same set-up.
