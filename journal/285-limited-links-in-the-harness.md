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

`TestConnectionsShareBandwidthOfTheirEndpoint` checks the limiter in simulated time.
