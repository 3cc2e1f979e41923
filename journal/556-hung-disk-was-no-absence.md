# Open: after a hung disk, two liars still prolong the outage

**Found by** a model tester (`fixes12-1`), as a remainder of [432](432-liars-with-slow-disks-after-an-outage.md). Beside two liars, one of which stated a slow disk, a third member's disk hung. Writes resumed 20 s after its repair.

**Cause.** Such a member keeps sending statuses and follows the views, so its repair is no return.

**Failed attempts.** Counting a stated disk latency as absence. The end of a slow disk's long sync looks like a repair, and resets a timeout that the cluster needs. Each threshold failed `TestLiarsCannotLowerTimeout` with disks of 1.5 s:

| Threshold | Result |
|---|---|
| 2 s | Seven more view changes. A record also waits for the sync before it |
| 4 s | A write timed out |
| 10 s | Ends the reported delay for a hang of that length, but nine more view changes, probably because one simulated sync in 50 takes up to ten times the mean |

So none is kept. Not tried: a status that also states the duration of the last completed sync, which would show a repair one sync later.

**A test that had become weak.** The liars of `TestLiarsThatStateSlowDisksDoNotProlongOutage` stated a minute, for which a primary is suspected at once since [438](438-hung-primary-after-slow-disks.md). One of them now states 9 s, and the test fails without the reset.

**Test.** `TestLiarsDoNotProlongOutageOfHungDisk` is expected to fail.
