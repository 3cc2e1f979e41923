# At its connection limit the agent closed active connections

A model tester found it in the fix of 345 (fixes5-3). With 1,024 file descriptors the limit is 512 connections. Beside one workload's 800 busy ones,
about 1% of another workload's requests ended without a response.

**Cause.** While almost all connections were protected, the least recently used other one was milliseconds old: just accepted, between two requests,
or serving a login or a `sys/` request, which had no protection. `Accept` closed it at once.

**Fix.** A connection is evicted only after 1 s without protection. Every handler protects its connection once it has the request's body. At the
limit, responses carry `Connection: close`; otherwise busy keep-alive connections would keep new ones in the listen backlog for as long as they stay busy.

| One run each, with the fix | Busy workload: closed / 200 | Other workload: closed / 200 |
|---|---|---|
| The tester's script, whose busy client ignores `Connection: close` | 22,010 / 46,032 | 0 / 348 |
| A copy whose busy client reconnects after that header | 0 / 34,359 | 0 / 201 |

The script of 345 still passes.

**Cost.** At the limit, clients reconnect for each request, and a new connection can wait 1 s for an idle one. Logins that wait for an issuer now
hold their connections, so as many of them as the limit delay new connections until they end (from the code; not measured).

**Tests.** `TestNewConnectionIsNotEvictedBeforeMinEvictionAge` and `TestRequestAtConnectionLimitIsProtectedAndEndsKeepAlive`. Both fail without the fix.
