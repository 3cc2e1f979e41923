# A catch-up fetched one large block per second (seed 5000744)

**Found by** the simulator, with values of 150 KiB. A correct replica was 77 blocks behind 16 s after the last fault, on a link without a limit. Hosts and gateways play no part.

**Cause.** The jitter of the statuses counted as queueing before the pacer had measured any rate. Its samples of the peak rate then included its own pauses, so every pause had the maximum of 1 s.
The rate is adjusted only while a request is open, which was once per pause. The minimum rate of [1434](1434-pacer-and-short-ranges.md) helps only with small ranges.

| Sample of the peak rate | 30 epochs with one large block each |
|---|---|
| Over 250 ms, with the pauses | 30.4 s |
| The same without the pauses | 12.0 s |
| Also each single response over its latency | 7.8 s, and the seed passes |

**Fix and cost.** The last is used. It is the one that 1434 rejected, because a shaper's bursts overstate the rate. That raises the lowest rate on such a link, by at most a quarter of the burst per round trip.

**Test.** `TestC8DelayedStatusesDoNotStallCatchUpOverLargeBlocks` allows 9 s, and fails without the fix.
