# One large put deposed a correct primary on a slow link (`design-1`)

Found by a model tester: a put of 1 MiB, f members down, and a third behind 1.5 Mbit/s.

**Cause.** Three things added up.

1. The slow backup fetched the block while the gateway's copy arrived. Each got half of the link, which is below the minimum rate, and that was measured per connection. So neither counted as progress.
2. On a full link, a response begins to arrive only after the next member has been asked. Only the last source's bytes held a fetch open, so the requests went round all members.
3. The other backups waited 10 s at most for its vote, although a transfer may take 20 s.

**Fix.** A connection counts at a quarter of the minimum rate. The rate never restrained a liar, who can send any number of bytes: the allowances do, and they are unchanged.
The bytes of any source that was asked hold a fetch open, for 10 s from its first request. The deadline for votes is 30 s instead of 10 while no member suspects the primary.

**Rejected.** Not fetching while a gateway's bytes arrive: a Byzantine gateway could then hold each block for 8 s. Raising the deadline for votes in every case, my first version: a primary that exploits skewed clocks would stall writes for 25 s per view instead of 10.
A correct member that the primary keeps from voting suspects it, so that case keeps its bound.

**Wrong guess.** I expected two copies. The script's link still carried 3.4 MiB, in 19 s, because the second request leaves before the first response begins.

**The first fix was incomplete,** which a model developer found when its change shifted my tests' schedule. If a PREPARE overtakes the proposal, the backup fetches from that voter, and only the primary's bytes paused its deadlines and were reported to the others.
Those of any member that it has asked for a block now do (`TestO9FetchFromAnotherBackupReplacesNoPrimary`).

**Tests.** `TestO9FetchOnSharedLinkReplacesNoPrimary` and `TestO9LateResponseEndsFurtherFetches`.
`TestV4ReportedSlowDiskExtendsDeadlineOnlyForBlockThatAllAccept` keeps its 8 s for a cluster in which a member suspects the primary. Without one, the delay is now 23 s, which a new test states.

**Cost.** While no member suspects the primary and one reports a slow disk, a block that lacks votes leads to a view change after about 23 s instead of 8.

**Open.** Near the minimum rate, two copies need over 10 s, a third is requested, and the transfer outlasts its 20 s. At 110 KiB/s, that still happened in 3 of 15 seeds, and a later one needed over a minute.
Waiting 20 s before a further request would give each Byzantine source twice as long.

If a host skips the primary, all six backups send it the body, which needs 24 s on a link of 2 Mbit/s. Asking one backup would let a Byzantine one, with a client's help, depose a primary on fast links too.
Asking f+1 needs the others to pause their deadlines, which those of v0.4.0 do not. I wrote neither.
