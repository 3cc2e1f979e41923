# 124. Runtime settings

## Heap

The adaptive headroom and the population of fresh pages had shown no gain in latency ([79](../network/0079-cost-per-message.md)), and are removed. What remains
is `GOGC=200` with the growth capped at 1 GiB, which the bound on resident memory needs.

| | Result |
|---|---|
| Collections per put without the adaptive headroom | 0.1 to 0.3 µs with 200,000 keys, and 0.3 to 0.9 with 2M. This includes the benchmark's own garbage |
| Without huge pages, one run | Execution 11.5 to 12.8 µs per put, so they stay |
| Largest resident size of four replicas with 2M keys of `rivenmoor` sizes, 4,000 sessions and 4,000 op/s, a restart and a wipe | 1,925 and 1,918 MiB. The full load was not run |

## Processors

Seven replicas that were not pinned had a read p99 of 794 ms, against 4 ms pinned. Each then has 35 Go processors instead of 6. A thread without
work searches all of them before it sleeps, and a collection takes every idle one, so the suspicion is that the replicas together saturate the
machine.

**That run was not reproduced**, because the machine was never idle. On 16 busy cores the noise exceeded any effect. Four replicas and the generator on
four cores, at 4,000 op/s, alternating:

| `GOMAXPROCS` | Replica CPU per operation, µs | Read p50, ms | Read p99, ms |
|---|---|---|---|
| 35 | 171, 162, 160 | 4.4, 2.5, 1.9 | 22, 18, 14 |
| 6 | 158, 151, 150 | 2.6, 1.3, 1.2 | 16, 8, 64 |

So surplus processors cost 7% and raise the median, even where at most four of them can run. A replica now has at most eight. Its serial lanes bind
before eight cores do, except in a storm of handshakes, and `GOMAXPROCS` overrides the limit. Whether this removes the 794 ms is open.
