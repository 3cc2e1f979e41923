# A new root gave an earlier member list its quorum back

**Found by** a model tester who read the fix of [1430](1430-quorum-of-an-earlier-list.md). It reproduces: with two voters down since an addition, `member remove org7` was refused, and `member replace-root` for org7 was approved.

**Cause.** `CountPossibleVoters` counted removed companies only. After a new root, the holder of the previous keys is outside the fault bound too, and can still vote under each list that has the previous root.

**Fix.** `IsVoterEnded` covers both, for the count and for the client's shortcut. The list in force needs no check: the member counts toward f until it installs keys, and a quorum of others has then left that list.

**Cost.** A new root can be refused until a lagging voter has caught up or is removed. That of a lagging voter is never refused.

**Test.** `TestM9RemovalGivesNoEarlierListItsQuorumBack`, which fails without the fix.
