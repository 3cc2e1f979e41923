# A bulk read stayed unanswered after a repair

**Found by** the simulator, in 2 of 9,471 new seeds (930003988 and 930006326). All correct replicas served and writes were saved, but one host's read was not answered within the limit for convergence.

**Cause.** In both seeds the silent liar was asked for the results, and the three correct members sent matching statements. When the frame was late, after about 2 s, the host asked them for the results. But they could no longer answer as of that state:

- In the first seed a barrier had raised their floors. The round took the later answers for outdated ones, and dropped them.
- In the second the state had left the history, and the member's refusal replaced its statement.

The round then had nobody left to ask, but did not end, because the liar still owed an answer. An early retry existed only beside a member that had failed without any answer. So the read waited for the frame's expiry, which the faults had raised to 9 and 13 s.

**Fix.** A late frame that is a second old is retried if q members have answered, nobody is left to ask, at most f are awaited and none of those is sending. The old frame still takes late answers.
Members that were overdue beside a quorum of answers, and have never answered, get no second timeout before that decision. This also covers a member that refuses a repeated request.
A relay's round needs no such rule, because the host replaces a late relay.

**Wrong guesses.** That the expired frames of [480](0480-transfer-beside-faulty-members.md) kept the retry waiting. A change to their count seemed to fix both seeds, because the check searched for a word that a run of one seed
never prints. The exit status showed otherwise, and the change was undone. The doubling timeout only lengthened the wait.

**Rejected without a run.** Aligning the round to a raised floor: each liar could then use up two of a frame's six evaluations instead of one.

**Cost.** Beside a liar, a correct member that needs over a second gets a repeated frame sooner. The retry budget bounds that.

**Test.** `TestExhaustedRoundIsRetriedWithoutWaitingForSilentMember` scripts the three causes. Each read took 12.4 s without the fix, and takes under 4 s with it. Both seeds converge in under 4 s, and are regression seeds.
