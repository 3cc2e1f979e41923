# Waiting logins held all of the agent's connections

A known issue of v0.4.0.

**Cause.** A login's connection was exempt from eviction for as long as its queue made progress, and nothing authenticates it before then.

**Fix.** A login beyond the shares of `loginShares`, three quarters of the limit, is evictable while it waits. Below the limit nothing changes, so a burst is not refused.

**Test.** `TestWaitingLoginsLeaveConnectionsFree` had expected a login to end without any new connection, which contradicts `TestStalledLoginsHoldAtMostQuarterOfConnections`.
It now fills a real listener with logins, and requires that another request is served.

**Cost.** At the limit of connections, a correct login that has waited for 1 s can lose its connection and must be repeated. It has changed nothing by then.
