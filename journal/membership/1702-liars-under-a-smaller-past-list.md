# Two liars sufficed under a past list of six voters (`core3-22`, `core3-23`)

Found by a model tester. It was a lead in 1305, and 1431 had fixed it only for forks.

**Symptom.** After a removal and an addition, a replica that had missed both installed the liars' snapshot, and then exited at every start. One in ten clients with the first trust file saved a forged member list, which locked it out.

**Cause.** A party that lags passes through each past list. On the list of six, f+1 is 2, while the cluster has seven voters and two liars again. One liar can also steer a client to that list.
The forged list differed only in a removal's sequence number, which no approval covers.

**Fix.** `MemberList.GetConfirmationSize`, which is q-f, replaces f+1 for fetched blocks, snapshots, later lists and unsupported rules. Any quorum has that many correct members.
It is 3 for five to seven voters and 4 for eight to ten. A client adopts a list with a lower size only if that many state it as their latest.

**Rejected.** Keeping the highest f since the last list that answered: it needs state that outlasts a restart, and misses a party that saved the list of six while that was current.
Raising the threshold that ends a hand-over: it protects nothing, and an epoch could then fail to start after a removal.

**Tests.** `TestC2LiarsSelectNoCheckpointUnderSmallerList` and `TestR7LiarsOfLargerListSelectNoForgedList`.

**Cost.** With 5, 6, 8 or 9 voters, a party that lags needs one more member.
I had claimed that no progress is lost, but seed 12000137 failed: a removed replica kept running with such a list, of which only f+1 voters remained when its company returned.
It now needs the restart with a current trust file that the manual prescribes for every return. The simulator omits that restart where R7 suffices, so its condition is now q-f too.

**Open.** Seven voters that shrink to four and grow again. A replica on the list of four and two liars are a quorum of it. The replica cannot tell that from a cluster that has stayed at four with one member down, in which it must catch up.
