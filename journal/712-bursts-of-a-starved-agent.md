# Two tests of the agent failed with 429 on oversubscribed cores

**Found by** the search of journal 662. Six test processes on two cores with `GOMAXPROCS=1`, each with a cluster of its own, repeat it.

**Cause.** A client spares a caller whose next request follows a completion within 20 ms. By a trace of each first refusal, the starved agent mostly needed 39 to 302 ms, and each login has a new session.
Its bursts then count as an open load on slow replicas, which is the known issue of `TestSteadyLoadAboveHalfASecondIsNotRefused`. The agent passes the refusal on as the documented 429.

**Change.** The two tests check the limit of workloads and the memory of patches. They now repeat a request after exactly that refusal, and the limit's 429 must have its own message.
`ConcurrentPatches` and `LargeReadBacklog` still allow no refusal.

| Failures in 12 runs at that load | Before | After |
|---|---|---|
| `LargePatchBacklog` | 11 | 0 |
| `JWTLoginLimit` | 6 | 3 |

Two of those three are timeouts. The third is a closed connection, whose cause was not traced. A version with keep-alive had three of those.

**Rejected.** An agent that repeats the refusal itself would hold its callers' requests during an overload, and so undo the shedding of load.
