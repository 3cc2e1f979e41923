# Open: two halts around a change of the member list

Both were found by a model tester.

**A replaced member stops during the hand-over (`leads-5`),** beside f others. The new list has a quorum, but M2 needs q voters of the old one.

*Attempt:* also start the epoch on q statements of the new list, as the tester suggests. It ended the halt, and **gave a stale read** in the simulator. f liars, f correct members and the candidate start the epoch and save a write.
The f members that missed the commit, the replaced one and the liars are still a quorum of the old list, and answer a client that has that list. The new quorum cannot tell this from the reported case, since the same f+1 members are silent
in both. `TestM2QuorumOfNewListAloneSavesNoWrite` now guards against that change.

Progress has a similar gap: if the liars then stop, the members that lag have only f confirmations from their own list. A sound design would need all replicas to hold every read from their lock on a promotion until its execution,
which turns a split or full disks at that moment into an outage of reads, and to count the candidate in each threshold of the catch-up. That is more risk than a halt that takes f+1 stopped replicas within one message delay, and that
any one of them ends by starting. P4 allows the wait. `TestHandOverFinishesWithoutTheReplacedMember` is expected to fail.

**A removed company returns with its replica still running (`known-30`),** after all but f voters of its list have left. The steps carry approvals, but a relayed certificate
never suffices (K6): former members' operator keys could sign another chain. The only other source is the operator, so the restart with a current trust file stays.
`TestReturningReplicaFollowsListsThatItsVotersHaveLeft` is expected to fail. Its first version passed, because a transfer that two voters had confirmed was still in progress.
