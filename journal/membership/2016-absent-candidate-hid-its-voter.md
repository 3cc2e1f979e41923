# A candidate that never starts hid the voter that it replaces (`fix9-1`)

Found by a model tester of 2008: a stale read and a forked log. It is that entry's mistake again, on the candidate's side.

**Cause.** A candidate waited only for a lagging voter that stays after all promotions with lower indexes. One of those removed the lagging voter, but never happened.

**Fix.** It waits for any lagging voter that its own promotion leaves.

**Test.** The case "absent replacement" of `TestM9CandidatesTogetherLeaveFirstListNoQuorum` fails without the fix.

**Cost.** The wait lasts until that voter starts, or is replaced or removed.

Four finds in a row came from overlapping changes. Allowing one pending candidate, which 2001 rejected, would have prevented three of them.
