# Stalled logins held all of the agent's connections

A model tester found it in the fix of 420 (fixes7-1). With 1,024 file descriptors the limit is 512 connections. While 1,000 pods of a JWT provider
without keys repeated their logins, another workload's reads took up to 9.8 s.

**Cause.** Since 420 a queued login protects its connection, and it stayed in a stalled queue for the whole timeout of 10 s. Other connections waited
in the listen backlog behind the logins.

**Fix.** A login that arrives while logins hold a quarter of the connection limit has a queue timeout of 0.5 s. A queue's timeout restarts whenever a
holder succeeds, so a burst at a healthy provider still waits. Refusing the excess at once, as the tester suggested, would fail such a burst.

| One run each, with the fix | Reads completed in 18 s | Highest latency |
|---|---|---|
| 1,000 pods | 272 | 0.19 s |
| 1,600 pods | 95 | 0.84 s |

The scripts of fixes5-1, fixes5-3 and leads-8 still pass.

**Cost** (from the code; not measured). Above the quarter, a healthy login also gets 503 if none in its queue succeeds for 0.5 s. The excess logins
hold a connection for that time, so many more pods still delay new connections.

**The same mistake elsewhere** (from the code; unchanged). Requests with a token also hold their connections while they wait for their workload's
budget, and `maxWaitingCount` exceeds a limit of 512.

**Test.** `TestStalledLoginsHoldAtMostQuarterOfConnections`, which fails without the fix.
