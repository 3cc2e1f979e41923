# A starting replica's first catch-up request could be lost

**Found by** a model, from the harness's case `forged snapshot`, which had failed 1 of 170 runs ([661](../testing/0661-races-in-byzantine-cases.md)): the wiped replica was listening, but fetched nothing until the liars had stopped.

**Cause.** Each direction between two replicas has its own connection. A replica that starts can hear f+1 members before its own link to the chosen source is up, and a message for a link
that is down is dropped. The node then waits for the request's timeout, eight base timeouts for a snapshot part, and penalizes a correct source for 5 s.

A build that logged each request showed the drop in 3 of about 90 runs. Each then waited 800 ms, at the smallest base timeout. A base timeout of 290 ms gives the 2.3 s that fail the case.
The failed run had no such log, so its cause is inferred. The unanswered request of `forged log` in 661 fits too.

**Failed attempt.** Asking only members whose status echoes this replica's. It passed a new script for snapshots, but failed `TestC2TransferThatOutlastsRetainedLogIsTheOnlyOne` and `TestC2TransferOutlastsLongCut`,
which each needed another transfer. Why was not traced.

**Fix.** A link that is down keeps the last two `LogRequest`s or `SnapshotRequest`s for 1.5 s, and sends them after its binding. To the node that is a delay in transit, so no rule changes.

**Elsewhere.** Statuses, votes, block requests and `ExecutedQuery` are repeated within a base timeout, without a penalty.

**Cost.** None measured. The case is unchanged. It passed 155 of 155 runs afterwards, on a quieter machine, where no request met a link that was down.

**Test.** `TestCatchUpRequestWaitsForLinkThatIsBeingDialed`.
