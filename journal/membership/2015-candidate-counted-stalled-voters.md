# A candidate counted voters that reached only the candidate (`fix9-2`)

Found by a model tester: a stale read and a forked log, after a lasting partial partition.

**Cause.** A voter counted as following if it had once synchronized, and reported the current epoch. One that was cut off from the other voters kept both until the next rotation.

**Fix.** It must also have executed the candidate's head of up to 4 s earlier. Comparing with the present head would never succeed under load, because statuses lag. A fixed mark would miss a partition that begins while the candidate waits.

**Test.** `TestM9CandidateCountsNoVoterThatReachesOnlyTheCandidate` fails without the fix.

**Cost.** A candidate waits for a needed voter that stays over 4 s behind.

**Open.** Voters that have missed no block still count, as does any cut within those seconds. The README's row on replacements says so.
