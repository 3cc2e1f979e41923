# Client errors beside one stepped clock, and reads during a repair

**Found by** a model reviewer of the tests.

**Client errors.** The simulator excused every error that overlapped any company's clock step (1142). An error needs f+1 refusals.
So it is now excused only if the voters with stepped clocks and the Byzantine ones are more than f, in some member list of the run.
In 226 seeds, with a preference for clock steps, 23 errors were excused and no other occurred.
`TestClientErrorIsAcceptedOnlyBesideMoreThanFaultCountSteppedOrByzantineMembers` has the cases; the earlier rule accepts two that it refuses.

One of those seeds, 7003216, has no clock step and exceeds the bound on a write's receipt: a host keeps channels to too few members. That does not depend on these checks.

**Reads during a repair.** No test read from a replica between the installation of an earlier checkpoint and the repetition of its blocks (820).
`TestReplacingReplicaAnswersNoReadFromEarlierState` does, and gets a stale answer if `isRegressed` is not set.
A replacement that begins between two statements of one read is still not tested.
