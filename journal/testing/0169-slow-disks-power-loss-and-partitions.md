# Slow disks, power loss and partitions on separate machines

## Problem

The [second request path](../request-path/0170-frames-of-reads-and-writes.md) had run only on loopback. It must fail no read while all disks are slow, be normal within 10 s of
a restart of all replicas, and be on time within 3 s of the end of a partition.

**At 3,000 op/s all of that holds. At 33,000 op/s on 4 cores it does not: hosts refuse 8% of the load without any fault, where v0.1.0 refused nothing.**
No checked history had a violation.

## Set-up

Virtual machines as in [89](../performance/0089-separate-machine-runs.md): seven replicas of 4 cores, of which the network's tunnel takes one, and eight generators. Every figure
is one run. Latencies are p50 / p99 in ms. Recovery is read from the timeline of seconds, so it is accurate to about half a second.

## Results

| Fault | 3,000 op/s, near ea90612 | 3,000 op/s, 661427d | `rivenmoor`, 661427d |
|---|---|---|---|
| None | No error | No error | **8% refused** |
| All disks at 200 IOPS | No error | No error | **10% refused** |
| Power loss of three: from the restart until latency is as before | 1.7 s | 2.5 s | 10 s; answers after 4 s |
| Power loss of all seven | 2.8 s | 2.0 s | 8.5 s; answers after 3.5 s |
| Three cut off from everything for 20 to 30 s: from the heal | 1.7 s | 1.5 s | About 6 s |
| Replicas split 3 to 4 for 30 s, clients reach all | 1.7 s | 2.7 s | |

At the full rate the last 5 s of each recovery serve a backlog of up to 200,000 requests, on machines without spare CPU.

## A cold page cache

A power loss empties the page cache, and value files are opened for random reads. The WAL replay read one value at a time, 1,000 to 3,400 a second,
and afterwards every get did. The same disks read 500 to 800 MB/s sequentially. A start now reads the value files in the background (6a65734).

| Power loss of all seven, 2,000,000 keys | Before | After |
|---|---|---|
| Until a replica listens | 3.9 to 9.4 s | 2.5 to 3.6 s |
| Until latency is as before | Over 56 s, when the run ended | 10 s |

## Refusals of a load that the cluster can carry

`rivenmoor` with 200,000 keys for 40 s, half of it at 200 IOPS. The last column is the 1,000-host surge of `make bench-overload` with four replicas on
one 8-core machine: reads within 500 ms over saturation, which must reach 0.9.

| Version | Refused of 1,320,000 | Reads | Surge |
|---|---|---|---|
| v0.1.0 | 0 | 27 / 135 | |
| Refusal after 300 ms of slow frames; `is_busy` after a wait of 5 ms | 28,525 | 66 / failed | 1.36, 1.11 |
| `is_busy` after 50 ms, refusal from 300 ms per frame | 1,716 | 81 / 467 | |
| That, and six workers instead of four | 36 | 83 / 374 | |
| `is_busy` after 50 ms, refusal after 2 s of slow frames or from 500 ms per frame | 90 | 80 / 371 | **0.42**; rejected |
| `is_busy` after 5 ms, the same refusal | 416 | 62 / 317 | 1.30, 1.08 |

a78f43b is the last row with one more clause: a host that has refused in the last 5 s does not wait again. **That clause was added without a measurement.** Later commits
also changed the refusal rule and the replica's threads, and 661427d refuses 8% with 2,000,000 keys. Which of these differences matters is unknown. ea90612
refused about 3% with those keys.

In a Go execution trace of 2 s, the four workers were idle for 15% of their time and waited for mutexes as long, while the machine had an idle core. They are
probably preempted by the tunnel, which each send wakes. On 8 cores [nothing is refused](../performance/0191-thirty-minutes-on-eight-cores.md).

## Open

- Reads on these machines take two to three times as long as in v0.1.0. Before the workers read the connections they took 43 / 328.
- In two of three splits, most reads took about 500 ms and at least 1% failed, although every replica answered. The sides had executed different last blocks. The
  likely cause is that a read of a key in those blocks holds its host's window for a second.
- A restarted primary cannot propose (O2), but the backups wait one timeout, 0.7 s, to replace it.
- V5 replaced one correct primary at the full rate, 6 s after the disks were fast again.
