# Liars that state slow disks prolonged an outage

**Found** in the review of [192](../reviews/0192-review-of-isolation.md), and admitted as K3. Two successive primaries stated slow disks and never voted, while a third member was paused for 6 s. Writes resumed 19.8 s after its return.

**Cause.** The views failed for lack of a quorum, but each f+1 of them multiplied the timeout by 16, up to 10 s. After the repair each liar had that long.

**Wrong guess.** Entry 192 took this for a trade-off in the factor, since such liars look like correct members with slow disks. But the two cases differ in a third member, which is absent in one and then returns.

**Fix.** Such a return resets the count of failed views. Each member can do that once, until commits have brought the count to zero. Liars can therefore restart the growth f times, but not prevent it, and cannot use up a correct member's reset.

| What counts as a return | Result |
|---|---|
| A status after 500 ms of silence | 0.2 s after pauses of 1 to 40 s, but 1.6 s after one of 0.4 s. It cannot see a member that sends and does not receive |
| A status that skips more than f views | 0.1 to 0.2 s after every pause. A process that works through queued messages might state each view in turn |
| **A member that could not vote, or was more than f views behind, no longer is** | Kept. It also covers a restart that takes time to catch up |

Times are simulated, for seven members, at the liars' worst position.

**Cost.** Where the timeout must grow, each return repeats that growth. With two disks of 1.5 s and two liars that keep leaving, the first write took 18 s. The view changes and the longest writes of
`TestLiarsCauseFewViewChangesAtAnyWriteRate` were unchanged under the second rule, and it passes under the third.

**Tests.** `TestLiarsThatStateSlowDisksDoNotProlongOutage` (a pause, a restart and a one-way cut) fails without the reset, and `TestLiarsThatLeaveAndReturnDoNotKeepTimeoutShort` without its limit.
