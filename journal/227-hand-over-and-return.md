# Open: two halts around a change of the member list

Both were found by a model tester.

**A replaced member stops during the hand-over (`leads-5`),** beside f others. The new list has a quorum, but M2 needs q voters of the old one.
Starting on q statements of the new list is not safe for progress: if f of those lie and then stop, the members that lag have only f correct confirmations from their own list, and
the others have erased the keys that could repeat the barrier. It might work if those members also counted the candidate in place of the member that it replaces. That changes every threshold of
the catch-up, and was not built. Starting any old member ends the halt. `TestHandOverFinishesWithoutTheReplacedMember` is expected to fail.

**A removed company returns with its replica still running (`known-30`),** after all but f voters of its list have left. The steps carry approvals, but a relayed certificate
never suffices (K6): former members' operator keys could sign another chain. The only other source is the operator, so the restart with a current trust file stays.
`TestReturningReplicaFollowsListsThatItsVotersHaveLeft` is expected to fail. Its first version passed, because a transfer that two voters had confirmed was still in progress.
