# Two tests of the agent failed with 429 on oversubscribed cores

**Found by** the search of journal 662. Six test processes on two cores with `GOMAXPROCS=1`, each with a cluster of its own, repeat it.

**Cause.** A client spares a caller whose next request follows a completion within 20 ms. By a trace of each first refusal, the starved agent mostly needed 39 to 302 ms, and each login has a new session.
Its bursts then count as an open load on slow replicas, which is the known issue of `TestSteadyLoadAboveHalfASecondIsNotRefused`. The agent passes the refusal on as the documented 429.

**Attempt, reverted.** The two tests repeated a request after exactly that refusal. A second reader found that `LargePatchBacklog` then no longer guarded its own bug, in which most patches were refused.
Both tests are as they were, and can still fail on cores that are oversubscribed like this.

| Failures in 12 runs at that load | As they are | With the attempt |
|---|---|---|
| `LargePatchBacklog` | 11 | 0 |
| `JWTLoginLimit` | 6 | 3 |

Two of those three are timeouts. The third is a closed connection, whose cause was not traced. A version with keep-alive had three of those.

**Rejected.** An agent that repeats the refusal itself would hold its callers' requests during an overload, and so undo the shedding of load.
