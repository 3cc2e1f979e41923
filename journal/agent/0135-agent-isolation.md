# Isolating the agent's workloads

## Problem

One workload sent 300 concurrent reads of 1 MiB. The agent started all of them, its peak RSS passed 1 GB, and the client's limiter,
which is per host, refused another workload's small reads with 429. 300 concurrent patches of one key each ran their own
compare-and-swap loop, so one succeeded per round and the rest timed out as "no quorum".

## Design

Each workload has two first-in, first-out semaphores, of 64 requests and 8 MiB; large reservations also draw on 256 MiB for the whole
agent. A request waits before its body is read. Requests under 32 KiB reserve no bytes, so no large transfer is ever in front of them.

A value's size is unknown until it arrives.

| Option | Verdict |
|---|---|
| Reserve 1 MiB for every read | Rejected, not built: 8 concurrent small reads per workload |
| Read the metadata first | Rejected, not built: doubles the reads, and metadata holds no size |
| Remember each key's size | Rejected, not built: a cache to bound, which misses on a burst over distinct keys |
| Reserve a decaying maximum of the workload's recent values | Chosen. If the response is larger and the budget is full, drop it, wait and read again |

A waiter times out only after a whole timeout in which no holder succeeded. A fixed timeout would fail the tail of 300 patches of 1 MiB,
which take 16 s. Patches of one key take a lock in the agent. Merging queued patches into one transaction would be faster, but one
invalid patch would then fail its neighbors, and serial patches already save all.

## Measurements

Seven replicas, the agent and the load on 16 cores shared with other jobs, at a load average of 50 to 100, so times are noisy.
Three alternating runs each. The burst follows 50 small reads, which is the worst case for the estimate.

| 300 reads of 1 MiB at once | 6d4d89d | 64 requests | 128 requests |
|---|---|---|---|
| Peak RSS, MB | 1,149; 955; 1,091 | 230; 225; 258 | 347; 345; 445 |
| Another workload's 429s | 0; 8; 61 | 0 | 0 |
| Its slowest read, ms | 1,337; 3,729; 337 | 349; 200; 199 | 1,195; 835; 586 |
| The burst, s | 1.6; 4.7; 3.2 | 3.4; 4.4; 2.4 | 3.9; 4.6; 3.5 |
| `BenchmarkConcurrentReads` (128 callers, one workload), µs per read, four runs | 197; 154; 108; 129 | 226; 195; 170; 172 | 168; 131; 169; 169 |

The limit of 64 costs a single workload with 128 callers about a quarter of its reads per second, probably through smaller batches.
It was kept because the slowest read of a neighbor is three times faster than with 128.

Of 300 concurrent patches, 6d4d89d saved 245, 198 and 281 within its timeout. Now all are saved, in 4.2 to 4.9 s.

## Wrong guesses

- The first load generator opened its connections one by one, and showed neither the memory nor a 429 on 6d4d89d.
- The first patch test passed on 6d4d89d: with a tiny value, n² rounds fit in the test's timeout. It now pads the value to 64 KiB.
