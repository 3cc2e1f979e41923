# Two liars sufficed under a past list of six voters (`core3-22`, `core3-23`)

Found by a model tester. It was a lead in 1305, and 1431 had fixed it only for forks.

**Symptom.** After a removal and an addition, a replica that had missed both installed the liars' snapshot, and then exited at every start. One in ten clients with the first trust file saved a forged member list, which locked it out.

**Cause.** A party that lags passes through each past list. On the list of six, f+1 is 2, while the cluster has seven voters and two liars again. One liar can also steer a client to that list.
The forged list differed only in a removal's sequence number, which no approval covers.

**Failed attempt.** I replaced f+1 with q-f everywhere, and argued that any quorum has that many correct members. Three simulator tests refuted it. After a removal from five or eight voters, the removed member stops, and f of the new list may be down.
A member that missed the removal then finds only f+1 confirmations, and the cluster halts. I first adapted the simulator to seed 12000137, and saw the halt only in `TestViewChangeAfterSignerOfLastCommitIsRemoved`.

**Fix.** The confirmation size is n-q+1, which is what the hand-over of 1305 leaves. That is 3 for six to eight voters, and 4 for nine to eleven. It applies to fetched blocks, snapshots, later lists and unsupported rules.
A replica keeps the size of its state's list while it passes through smaller ones, up to q-f. A client adopts a list with a lower size only if enough voters state it as their latest.

**Rejected.** Raising the threshold that ends a hand-over: it protects nothing, and an epoch could then fail to start after a removal.

**Tests.** `TestC2LiarsSelectNoCheckpointUnderSmallerList` and `TestR7LiarsOfLargerListSelectNoForgedList`.

**Cost.** With six or nine voters, a party that lags needs one more member. A removed replica that kept running needs the manual's restart at its return in more cases, and the simulator's condition for omitting that restart follows the new size.
A model reviewer showed that this can halt a cluster: six voters shrink to four while one is down, and another stops (`TestReplicaThatMissedTwoRemovalsFromSixCatchesUp`). A current trust file ends that. A model tester (`fix4-24`) showed it on real processes, and also for one removal that two of six miss, where no trust file helps.
I kept the fix, because a forged state is worse. Keeping only the size of the state's list would avoid these halts, but whoever controls the network can first let that state advance to the list of six.

**Open.** Seven voters that shrink to four and grow again. A replica on the list of four and two liars are a quorum of it. The replica cannot tell that from a cluster that has stayed at four with one member down, in which it must catch up.
On the list of five, the same holds for a party that has saved it, and for a gateway, which receives the steps one by one. A size of three there is the failed attempt.
