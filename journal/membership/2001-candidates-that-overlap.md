# A second candidate ended the wait of a replacement (`core4-1`)

Found by a model tester, on real processes: a stale read and a forked log.

**Symptom.** Seven voters approve a replacement and an addition, and two stop. The replacing candidate waits. The other one starts, is promoted, and becomes the fifth remaining voter, so the first is promoted too.
The two that stopped, the replaced company and two faulty members are then five of the list of seven.

**Cause.** A candidate compared only the current list with its successor. Approvers check earlier lists, but no approval precedes a promotion. 1786 had the same gap for nine voters, and wrongly called seven safe.

**Fix.** A candidate also checks every list since its addition. Candidates that start together see the same current list, so each counts those with lower indexes as promoted, and the last has checked the result of all.
It waits only if the promotions add a possible voter, and only for a voter that stays. Otherwise six candidates beside four voters would wait forever. Execution is unchanged, so this holds under both protocol versions.

**Rejected.** One pending candidate at a time, as the tester suggested. It has no window, but needs revision 4, and refuses adding three companies at once, which v0.4.0 allows.
Counting all candidates as promoted would let one that never starts delay the first ones too.

**Tests.** `TestM9CandidatesTogetherLeaveFirstListNoQuorum` and its mutant. `TestRemovalAndPendingReplacementLeaveFirstListNoQuorum` was an expected failure, and passes.

**Cost.** A voter that has left an earlier list and then stopped counts as lagging, so a candidate can wait without need until it starts or is removed.

**Open.** Voters that are cut off after a candidate has sent its command are counted only by the hand-over, which compares two lists. The README's row on replacements has that.
