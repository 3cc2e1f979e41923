# A renewal of 1,000 certificate files stalled a renewed workload's requests

**Found by** a model tester (fixes25-2). At a round trip of 100 ms, a workload's gets took up to 9.8 s or got 429, and its puts got 503.

**Cause.** A reload started a revocation check for each changed file at once, and a later one a lineage check. They share the client's lane of bulk reads, which sends 64 per round trip, with the lineage check that a request needs.
In a traced run, two requests spent 8.9 and 8.7 s in their lineage checks, beside 969 and 892 background checks. The poll of idle tokens was already bounded (703).

**Fix.** Both kinds of background check share a queue that runs 32 at a time. A queued check holds no lock, and its timeout starts when it runs. A request's own check bypasses the queue.
The queue drops a check if 2,048 wait, or if none was answered for a whole timeout. That gives no verdict: the next reload, poll or request repeats it, and a request still needs its own check.

**Result.** The script passed 5 of 5 runs, with only status 200 and a slowest request of 2.0 s. Two runs had none above 1 s; the rest of the delay was not traced.
One run of the tester's variant with puts got only 200, the slowest after 3.8 s, while a second cluster shared its four cores. The scripts of clients4-1, fixes23-3 and fixes18-2 passed once each.

**Cost.** By calculation, the three reads of each of 1,000 renewals take about 10 s at that round trip, twice the lane's minimum. A workload keeps its previous certificate until its revocation check has run, or until that certificate expires.

**Tests.** `TestMassRenewalBoundsLineageChecks` and `TestQueuedBackgroundChecksBlockNoRequestAndGiveNoVerdict`. Both fail without the queue.
