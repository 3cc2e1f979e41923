# Two liars that answer as of future blocks made reads time out

**Found by** a model tester (`liars-1`). With two liars, about 2 of 7 commands ended with "no quorum" although five correct replicas agreed.

**Cause.** A direct round took a liar's floor as its target as soon as q members had answered, and the correct members held that request for 1 s.
Their statements already matched, and only the result was missing, but `requestResults` skipped every member with a pending request. A second liar's late floor kept them pending until
the frame expired, and the retry asked the same liar for the results. The property test missed it because its correct members refused an unreachable block at any time, so nothing depended on the wait.

**Fix.** `ReadRound.Advance` first looks for quorums that lack only the result, and aligns nobody while that is all that the frame awaits. A late round also asks a pending member for the result.
A host penalizes the member that it first asked for the results, if the frame was late and that member was not in the quorum. Issuers read through the same code.

**Same mistake elsewhere.** Each value that one member supplies to a host was traced: hints (291), refusals, replies and epoch records (292), `write_index`, skips, tickets and latencies. The last four steer one attempt at most.

**Cost.** A direct frame waits for the member that was asked for the results until it is late, where it used to ask a second one at once.

**Tests.** `TestR5RoundDecidesWhileCorrectMembersHoldRequestsForFutureFloors` never answers such a request. The simulator's liars now state future floors in every third seed, and in
`TestR5FutureFloorsDelayNoReadUntilItsFrameExpires`. Both fail without the fix. A first version added the lie to the draw of all seeds, which changed the run of an unrelated scripted test.
