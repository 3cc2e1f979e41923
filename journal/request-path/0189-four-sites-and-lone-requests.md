# Four sites, and lone requests

The machines are those of [169](../testing/0169-slow-disks-power-loss-and-partitions.md). Latencies are p50 / p99 in ms.

## Four sites

Sites of 2+2+2+1 replicas, a 50 ms round trip, 0.1% loss, 1,000 hosts and 200,000 keys. T10 allows 55 / 110 for reads and a write p99 of 200.
**It is met at 2,000 op/s, and for reads at 8,000. At 33,000 it is missed, and reads are slower than in v0.1.0.** Each figure is one phase of 15 to 18 s.

| op/s | v0.1.0 reads | Writes | 99e1f98 reads | Writes | Reads through a local relay |
|---|---|---|---|---|---|
| 2,000 | 52 / 58 | 188 / 201 | 51 / 55 | 184 / 194 | |
| 8,000 | 55 / 106 | 208 / 232 | 53 / 102 | 198 / 260 | 64 / 136 |
| 16,000 | 58 / 119 | 228 / 308 | 57 / 119 | 222 / 407 | 69 / 248 |
| 33,000 | 72 / 225 | 331 / 553 | 466; 5% refused | 893 | 258 to 430; 3 to 6% refused |

A window covers the round trip, so it never makes a host's frames fill, and each read costs every member a packet. Options at 33,000 op/s, after the
workers began to read the connections. The first three alternated every 10 s within one run; the ranges are over seconds.

| Option | Read p50 | Refusals | Kept |
|---|---|---|---|
| Direct frames, unchanged | 104 to 286 | In most seconds | |
| A local relay, unless the host is idle | 151 to 774 | Up to 44% | No. The likely cause is that a host leaves a slow relay and finds no other near one |
| A window that shrinks with the queueing delay | 100 to 244 | Few | No: a busy host would send its window at once and then wait |
| Frames spaced by twice the queueing delay (ea90612) | 104 to 276 | 0.1% | Yes. Factors of 1 and 4 measured the same |

With replicas of 8 cores, the same generators and the spacing, nothing failed: reads 92 / 197 and writes 278 / 432. That was not run without the spacing.
v0.1.0 had [57 / 188](../network/0088-wide-area-network.md) with larger generators. Why a direct read now queues longer was not found.

| Loss of the primary's site at 33,000 op/s | Longest write stall | Failed requests | Read p50 |
|---|---|---|---|
| 4 cores | 2.2 s | 17,500 refusals, nearly all within 3 s | 101 to 666 |
| 8 cores | 2.1 s | None | 112 |

## Lone requests

One host, 700 keys, and a rate at which requests rarely overlap. Medians in ms of three alternating runs. **A lone request is slower than in v0.1.0 on
loopback**; the cause was not examined.

| Network | Version | Get | Put |
|---|---|---|---|
| Loopback, 8 cores | v0.1.0 | 1.75, 1.40, 1.38 | 8.1, 8.0, 6.8 |
| | Near a78f43b | 1.85, 1.88, 1.55 | 8.6, 8.7, 8.0 |
| Loopback, 4 cores | v0.1.0 | 0.96, 0.91, 0.82 | 6.9, 6.2, 7.0 |
| | b341600 | 1.34, 1.16, 1.27 | 9.4, 9.8, 8.9 |
| 50 ms added between all machines; 50 gets and 32 puts a run | v0.1.0 | 55.6, 54.9, 54.0 | 195, 192, 193 |
| | b341600 | 56.0, 55.5, 55.1 | 197, 198, 192 |
