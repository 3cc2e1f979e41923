# A replica does not start while its second issuer stays down

**Found** by a model tester (known-28), after a restart of all processes. It stays open for more than f such replicas; [558](../recovery/0558-second-issuer-vouched-for-an-old-disk.md) lets fewer start, and replaces the rule below.

**Cause.** C3 needs every issuer's answer, or that of one which has run since a report. Take issuers A and B, and two histories that end with A
restarted, B down, and the same bytes on A's disk and the replica's:

- B stopped, A took reports up to position p, and everything crashed.
- The same, but A stayed down, B returned and acknowledged later positions, everything crashed again, and the replica's disk was rolled back to p.

**Fix.** None. The replica must not start in the second history, and nothing that it can reach distinguishes it from the first, whatever A or the
replica records beforehand. Recording at A that B is excluded only moves the loss: the replica would then have to stop voting whenever B is its only
issuer. Recovery in place of waiting halts the cluster when more than f companies are in this state (141). Peers could distinguish the two, but not as
long as they wait for their own issuers.

**Cost.** The replica waits until B starts or its address is removed, which its log says.

**Test.** `TestClusterStartsWhileMoreThanFaultCountIssuersStaySilent` is expected to fail. `TestPositionIsNeverTakenFromAnIssuerThatWasDownAlone` is
the second history.
