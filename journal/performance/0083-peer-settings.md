# 83: etcd's settings, and the transport floor

## Problem

[The first figures](../testing/0050-peer-targets.md) for etcd were 35,000 op/s on a busy machine, against a reference of 126,000 to 143,000. A ratio to an
untuned peer would be worthless.

Each figure is one run: seven members of 3 cores, 200,000 keys, and other work confined to two further cores but sharing the disk. The
generator had 9 cores, or 11 of which two were shared (*).

## Saturation

Closed loop, 10 reads per write, 512 bytes, 3 to 9 s:

| Members' heap | Clients | Outstanding | op/s |
|---|---|---|---|
| Default* | 1 | 2,048 | 76,000 |
| Default* | 8 | 2,048 | 71,000 |
| `GOGC=800`, also in the generator* | 2 | 4,096 | 121,000 |
| `GOGC=800` and huge pages | 1 | 4,096 | 104,000; in a run of 9 s, 85,000 in the first seconds and 125,000 to 133,000 in the last three |
| The same | 2 | 8,192 | 80,000 |
| The same | 4 | 4,096 | 72,000 |
| A touched reserve of 1.5 GiB (chosen) | 1 | 4,096 | 107,000 |

Write-only with 64 bytes and one client: 56,000 op/s with 2,048 outstanding and the reserve. With 4,096 and `GOGC=800` it was 68,000, and
etcd refused another 9% as too many requests.

The busiest member used about 2.4 of its 3 cores, and the generator 5 to 7. Runs vary by more than most settings do. One client is never
clearly worse, and costs the generator least, so it stays the default. Because etcd speeds up for several seconds, a capacity search
measures the saturation last, on the warm cluster.

## Latency at 33,000 op/s

`rivenmoor.json` with fewer keys, for 6 to 16 s. Milliseconds:

| Keys | Members' heap | Clients | Read p50 / p99 | Write p50 / p99 |
|---|---|---|---|---|
| 200,000 | `GOGC=800` | 1 | 7.5 / 60 | 5.3 / 43 |
| 200,000 | `GOGC=800` | 4 | 12.3 / 44 | 8.5 / 33 |
| 200,000 | The reserve | 1 | 7.3 / 20 | 5.2 / 14.5 |
| 2,000,000 | `GOGC=800` | 1 | 10.0 / 992 | 6.9 / 852 |

`GOGC=800` was a wrong choice. With 2M keys each member grew to 10 GiB, and the run had one stall of a second, whose cause was not found;
its other seconds had a read p99 of 16 to 58 ms. The constant reserve bounds the memory and takes its page faults before the measurement.
It was not run with 2M keys. Loading those takes etcd 53 s.

## The floor

`peers/floor` has the reference program's frames, coalescing, host and server choice, and spinning sender. `--floor-servers` is its `-quorum`.
CPU time comes from `/proc` instead of a request, and the schedule and the percentiles are the harness's.

With 1,000 hosts at 33,000 op/s it gave a p50 of 0.23 to 0.29 ms and a p99 of 1.2 to 1.8 ms, at 1.0 to 1.15 cores per server. The reference is
0.23 and 0.6 to 0.7 ms.
