# Limited links in the harness

Timeouts that ignore bytes in transit never showed on loopback; model testers found eight such bugs with proxies of their own.

`proxy.Network` gives each replica and one host a full-duplex link, which all its connections share, and delays each segment by half the round trip. A limit per connection would hide that a primary sends each block six times.
The proxy's receive buffers are 64 KiB, so a sender feels the limit. It loses no packets and has no congestion control. `BenchmarkLimitedLinks` is a benchmark because a timed test would fail on a busy machine.

Its first run, at 100 Mbit/s and 50 ms, before the fixes of catch-up:

| Case | Time | Limit | Traffic | View changes |
|---|---|---|---|---|
| Put of 1 MiB | 1.4 s | 8.3 s | 18 MiB | 0 |
| Get of 1 MiB | 0.23 s | 5.3 s | 3.1 MiB | 0 |
| Catch-up of 40 MiB | **19.2 s** | 15.1 s | 239 MiB | 0 |
| Backup of 40 MiB | 3.9 s | 15.1 s | 40 MiB | 0 |

After those fixes, at 745f77d, one run on four cores of a busy machine had no view change. Each cell is the time and its limit, in seconds:

| Mbit/s | Put | Get | Catch-up | Backup |
|---|---|---|---|---|
| 100 | 1.4 of 8.3 | 0.16 of 5.3 | 7.3 of 15.1 | 3.9 of 15.1 |
| 50 | 2.4 of 11.5 | 0.32 of 5.5 | 10.6 of 25.1 | 7.2 of 25.1 |
| 10 | 11.1 of 37.7 | 2.1 of 7.5 | 40.3 of 105.7 | 34.2 of 105.7 |

A catch-up sent 41 to 50 MiB.

`TestConnectionsShareBandwidthOfTheirEndpoint` checks the limiter in simulated time.

At a6092c1, after [562](../consensus/0562-resent-votes-filled-a-link.md), one run on a busy machine had no view change either, and a catch-up sent 41 or 42 MiB:

| Mbit/s | Put | Get | Catch-up | Backup |
|---|---|---|---|---|
| 100 | 1.4 | 0.25 | 5.9 | 3.8 |
| 50 | 2.4 | 0.31 | 9.1 | 7.1 |
| 10 | 10.9 | 2.0 | 35.4 | 34.2 |
