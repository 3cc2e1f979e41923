# Figures after the work on isolation and overload

Two 32-core virtual machines that ran nothing else; seven replicas of 3 cores unless stated; commit 8e10322 unless stated. *Steal* is the cores that the host withheld.
Latencies are p50 / p99 in ms.

## Saturation

Closed loop from 16 hosts, alternating, in thousands of op/s, with the steal in parentheses. v0.1.0 has the newer harness.

| Load | Heptad | etcd | v0.1.0 |
|---|---|---|---|
| 10 reads per write | 93 (10.6), 168 (2.6), 195 (0.5) | 68 (3.9), 75 (1.9), 79 (0.7) | 110 (1.6), 127 (0.3), 116 (2.1) |
| Writes of 64 bytes | 56 (2.7), 68 (0.4), 69 (0.6) | 35 (3.0), 40 (0.7), 38 (1.7) | 27 (1.7), 32 (0.6), 31 (1.0) |

etcd reached 117,000 to 143,000 mixed operations a second in earlier series, so the ratios of 1.4 to 2.5 are favourable. All are below [172](0172-figures-of-the-new-request-path.md),
whose commit was not run again, so **the gains of 178 to 184 are not confirmed at seven replicas**. One run near e428f79 on the other machine gave 206 and 83.

## The normal rate

`rivenmoor` with 400,000 keys and 20,000 sessions for 20 s, alternating. Steal was 0.4 to 1.5.

| | Reads | Writes | A server's µs per operation |
|---|---|---|---|
| Heptad | 2.9 / 18, 3.4 / 18, 2.5 / 20 | 10.6 / 37, 12.6 / 35, 9.4 / 33 | 62 to 64 |
| v0.1.0 | 1.4 / 10, 1.3 / 7.8, 1.2 / 7.9 | 9.1 / 25, 8.7 / 24, 7.8 / 24 | 69 to 71 |
| etcd | 12 / 55, 9.0 / 64, 8.5 / 56 | 8.1 / 37, 6.3 / 46, 5.9 / 40 | 54 to 55 |

[176](0176-tail-at-the-normal-load.md) has the attempts at this regression. etcd's tails are four times those of [64](0064-final-figures.md).

## Single runs

| Run | Result |
|---|---|
| `rivenmoor-faults`, steal 0.9 | 99.803% on time and 20 refusals; stalls of 9 and 118 ms; reads 4.6 / 48, writes 14 / 65; 2.04 cores. The faulty primaries cost under 300 of 7,811 late requests, and the seconds with a stale and a silent member about 5,000 |
| `bench-fleet`, five times the writes | All on time from 2 s after it. In the surge 16% of the writes were refused, and reads took 59 / 390 |
| `bench-fleet`, reconnect at three times the reads with rotations | All on time from its end. In the surge 0.4% were refused |
| `bench-rewrite`, near 666a984 | 1,244,840 of 2,000,000 keys in 60 s, with 99.87% of the reads on time; 2.74 cores |
| `two-down`, steal 0.05 | 2.24 cores and 1,946 MiB; no error. **96.8% on time, reads 3.4 / 179**, where v0.1.0 had 99.95% and 1.0 / 11. Reads are later than writes, in episodes of a second or two. The cause was not examined; the hosts' retry budget and the weight of new reads are candidates |
| `rotation`, steal 0.3 | No handshake or error; 3 late reads; revocations in 8 and 12 ms |
| `recovery`, steal 0.2 | Two paused primaries: a stall of 439 ms, on time after 2.5 s. 40,000 sessions answered 1.2 s after a reconnect. On time 4.8 s after a restart of all, with 4,749 refusals. A wiped replica is healthy after 9.8 s |

## Overload (T12)

At e8d9c0a, one core per replica. The cases with 1,000 and 16 hosts ran at the same time on 16 cores each, as v0.1.0's did in [146](../overload/0146-overload-and-isolation-baseline.md).
Pairs are reads and writes. Misses are bold.

| Case | Hosts | Saturation, 1,000 op/s | Within 500 ms / saturation | On time afterwards, % | Steal |
|---|---|---|---|---|---|
| Plain | 1,000 | 32 | 1.02, **0.79; one view change** | 99.2, **98.8** | 2.1 |
| Paused primary | 1,000 | 30 | 1.43, 1.11 | 99.4, 99.5 | 0.1 |
| Reconnect | 1,000 | 30 | 1.06, 1.05 | 100, 100 | 0.1 |
| Hot key | 1,000 | 33 | 1.33, **0.78** | 100, 100 | 0.2 |
| Half the CPU (needs 0.45) | 1,000 | 31 | 0.94, 0.74 | 99.9, 99.7 | 0 |
| Plain | 16 | 51 | 1.30, 1.42 | 100, 99.9 | 2.1 |
| Paused primary | 16 | 55 | 1.55, 1.61 | 100, 99.8 | 0.1 |
| Reconnect | 16 | 41 | 1.61, 1.94 | 100, 100 | 0.1 |
| Hot key | 16 | 63 | 1.62, 1.66 | 100, 100 | 0.2 |
| Half the CPU | 16 | 64 | 1.05, 1.06 | 100, 99.8 | 0 |

v0.1.0's saturation was 31 to 44 with 1,000 hosts and 46 to 63 with 16, on another day. With four replicas and 1,000 hosts on one day, v0.1.0 reached 38 and 39, and
commits near 666a984 24 to 38. So **saturation with 1,000 hosts is probably lower than v0.1.0's**.

A weight of 56 instead of 40 for new writes gave, with 1,000 hosts and at most 0.3 cores stolen: plain 1.36, 1.25; reconnect 1.14, 1.30; hot key 1.19, **0.88** and 1.20, 0.91.
Those cases passed with 16 hosts. It is not adopted yet, because T13 and `two-down` were not run with it.

## Isolation (T13)

At 9b724c7, with at most 0.2 cores stolen. The others saw no error and no view change. Get p99, put p99 and the revocation, in ms:

| Flood | One client | 128 clients | A company | 128 connections without the library |
|---|---|---|---|---|
| Transactions | 11, 25, 18 | 13, 27, 21 | **44, 102**, 120 | |
| Large puts | 10, 41, 17 | 23, 76, 23 | 14, 75, 77 | |
| Small puts | 8, 20, 10 | 11, 24, 16 | 13, 25, 83 | 11, 29, 9; invalid 9, 23, 11 |
| Lists | 7, 13, 9 | 10, 19, 13 | 10, 18, 34 | **42, 111**, 8 |
| Large reads | 5, 13, 8 | 9, 19, 12 | 9, 18, 50 | |
| Small reads | 4, 11, 12 | 7, 14, 11 | 7, 14, 46 | 7, 15, 10; falsely marked 9, 19, 9 |
| Control messages; handshakes | | | | 7, 15, 9; 7, 16, 12 |
| 9,700 leaked clients | 6, 13, 10 | | | |

The two misses were run again after [their fixes](../overload/0167-isolation.md#at-full-size): a company's transactions gave 16, 37, 83 with 2.0 cores stolen, and the lists **49**, 52, 38 with 3.7.
Three runs without steal then gave the lists a get p99 of 84, 91 and 278: a frame that moved to the bulk class had left its connection's window, so nothing slowed the sender.
Since 6024f25 it blocks its connection: **42, 29 and 28**, with a put p99 of 52, 40 and 41.
