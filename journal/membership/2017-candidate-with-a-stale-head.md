# A candidate that had been cut off compared the voters with its stale head (`fix11-1`)

Found by a model tester of 2015: a stale read and a forked log.

**Cause.** 2015's marks were the candidate's own earlier heads, which prove nothing if it was cut off too.

**Fix.** The marks are gone. Once enough voters report its epoch, the candidate takes the higher of its head and the block that f+1 members state, and the voters have 4 s to report that one.

My first version took that block at once. It passed the script but failed my test, in which the first new status met those from before the outage. The candidate now waits two status intervals first.

**Test.** `TestM9CandidateThatWasCutOffCountsNoStalledVoter` fails without the fix.

**Cost.** A promotion takes three more rounds of statuses.

**Open.** Byzantine members among the connected voters can state an old block to a candidate that lags. The highest statement would be safe, but one liar could then block every promotion. The README's row on replacements covers blocks that the candidate does not know of.
