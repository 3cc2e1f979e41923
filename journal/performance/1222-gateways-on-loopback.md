# Gateways on loopback

## Problem

Through embedded gateways, `rivenmoor` took 2.6 of a replica's 3 cores and 9 of the generator's 11, and read p99 went from 10 to 30 ms. A replica's 14 link ends each sent up to 1,000 packets a second,
and a host got the two replies after its quorum in a packet each.

## Options

An idle 32-core machine, 33,000 op/s from 1,000 hosts on 100,000 keys for 12 s. One run each, or two where a cell has two figures. On the shared machine, the first two rows had not differed in CPU time.

| Variant | Read p50, ms | Read p99 | Write p99 | Cores of a replica | Of the generator | Packets per operation |
|---|---|---|---|---|---|---|
| Unchanged | 2.3, 2.1 | 21, 20 | 37, 31 | 2.57, 2.55 | 8.8, 8.6 | 10.0 |
| A: a busy link's batches 2.6 ms apart instead of 1 | 4.2 | 18 | 34 | 2.38 | 8.8 | 8.2 |
| B: short replies after the quorum wait for the next tick | 2.2 | 22 | 37 | 2.56 | 8.6 | 8.8 |
| **A and B** | 4.1, 4.0 | 11, 11 | 28, 25 | 2.31, 2.29 | 8.5, 8.3 | 7.0 |
| Ask six members | 2.3 | 32 | 45 | 2.53 | 8.4 | 9.1 |
| Ask five | 2.3, 2.2 | 27, 21 | 31, 25 | 2.48, 2.45 | 7.6, 7.4 | 7.8 |
| A, and ask five | 4.5 | 19 | 25 | 2.19 | 7.5 | 5.8 |
| A and B, and ask six | 4.2 | 28 | 32 | 2.28 | 8.3 | 6.8 |
| No processors beyond the cores | 2.5 | 17 | 35 | 2.31 | 8.8 | 10.1 |

## Decision

A and B halve the tail and cost the median 2 ms. Both grow with or need many hosts, so a lone request does not wait. Asking fewer members saves the most CPU time, but then one member's pause delays the read.
Hosts do that only while the members report a queue (1221).

In three later alternating runs, A and B had a read p99 of 15, 11 and 11 ms at 2.29 cores. Without the extra processors they had 13, 14 and 19 ms at 2.11 cores, and a longer write p99, so those stay.
