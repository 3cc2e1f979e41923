# The final figures of the speed work

## Problem

Most figures in entries 61 to 89 come from a machine on which other work ran. The targets need an idle one, at full size, and a comparison
with the commits at which the work began.

## Method

An otherwise idle 32-core virtual machine (AMD EPYC, 125 GiB, Linux 6.18, Go 1.26.8), a fresh one for each of three series, with
`--replica-cores 3 --read-back-sample 20000`. Its host has other tenants: *wait* is the CPU seconds that the host withheld during a run,
set-up included. Before series B and C, twelve processes each touched 6 GiB and exited, so that a run does not pay for the machine's first
use of a page. Latencies are p50 / p99 in ms. Every run is listed.

| Series | Commit | Runs |
|---|---|---|
| A | 49cfae6 | Faults, recovery, rotation, two replicas down, watchers |
| B | 9b1ce09 | `rivenmoor` against `baseline`, etcd and the floor; capacity, bursts, overload |
| C | 261b716 | Other workloads against 21ebd8d; faults and recovery again; scale |

## `rivenmoor` against `baseline`, etcd and the floor (T2, T3)

Series B, alternately, each commit with its own harness. etcd and the floor ran directly after each run of Heptad, for **20 s instead of 60,
and etcd with 200,000 keys instead of 2,000,000**. One wait covers those three. A percentile that falls on an error is "failed".

| Run | System | Failed of 1,981,145 | Late | Reads | Writes | Server cores | Generator cores | Wait |
|---|---|---|---|---|---|---|---|---|
| 1 | `baseline` | 689,184 | 94% | 7,326 / failed | 8,366 / failed | 2.83 | 10.6 | 19 |
| 2 | | 591,026 | 97% | 6,895 / failed | 7,552 / failed | 2.87 | 10.7 | 4 |
| 3 | | 500,854 | 92% | 5,291 / failed | 5,670 / failed | 2.82 | 10.7 | 1 |
| 1 | 9b1ce09 | 0 | 0 | 0.95 / 4.08 | 6.54 / 13.4 | 2.40 | 6.1 | 11 |
| 2 | | 0 | 0 | 0.96 / 4.03 | 6.63 / 12.9 | 2.42 | 6.2 | 6 |
| 3 | | 0 | 114 writes | 1.00 / 4.97 | 6.88 / 24.1 | 2.41 | 6.2 | 8 |
| 1 | etcd | 0 | 0 | 7.92 / 15.8 | 5.61 / 10.8 | 2.19 | 5.6 | |
| 2 | | 0 | 0 | 7.80 / 15.8 | 5.52 / 10.9 | 2.21 | 5.7 | |
| 3 | | 0 | 0 | 7.01 / 14.6 | 5.03 / 9.9 | 2.23 | 5.5 | |
| 1 | Floor | 0 | 0 | 0.30 / 2.19 | | 1.08 | 7.6 | |
| 2 | | 0 | 0 | 0.29 / 2.54 | | 1.04 | 7.4 | |
| 3 | | 0 | 0 | 0.29 / 2.35 | | 1.05 | 7.5 | |

`baseline` is overloaded on one machine, so its latencies are those of a queue. It had one view change in each run, and 9b1ce09 none.
Loading the keys and sessions took 66 s and 44 s.

Read p99 is 1.9, 1.6 and 2.1 times the floor's, and 1/3.9, 1/3.9 and 1/2.9 of etcd's: **T2 is missed** against etcd. The first ratio is
flattered by this floor, whose p99 is over three times the reference machine's 0.7 ms; the medians differ by a factor of 3.3.
Write p99 is 1.2, 1.2 and 2.4 times etcd's: **T3 is missed**. Entries [77](../request-path/0077-read-latency.md) and [62](../consensus/0062-write-path.md) have the attempts.

## Capacity (T4, T5)

Series B, one search each, in steps of 5 s.

| Load | System | Capacity, op/s | Reads there | Writes there | Saturation, op/s | Wait |
|---|---|---|---|---|---|---|
| 10 reads per write | Heptad | 70,711 | 1.67 / 7.9 | 9.1 / 20.5 | 146,304 | 4 |
| | etcd | 19,278 | 4.51 / 8.8 | 3.5 / 6.2 | 132,913 | 1 |
| Writes of 64 bytes | Heptad | 14,865 | | 10.1 / 20.2 | 36,175 | 1 |
| | etcd | 25,000 | | 8.8 / 17.7 | 59,483 | 1 |

**T4 is missed**: the capacity is 3.7 times etcd's, but 0.53 times etcd's saturation, where the target is 2. **T5 is missed**: 0.59 times etcd's
capacity. At the first step beyond each capacity, the busiest replica used 2.6 to 2.8 of its 3 cores and the generator 7 to 8 of 11.
The floor's capacity was not searched.

## Bursts and overload (T6)

Series B, one run each, with no failed request. The waits were 1, 7 and 3.

| Phase | 16 hosts: reads | Writes | 1,000 hosts: reads | Writes | Floor, 1,000 hosts |
|---|---|---|---|---|---|
| Before | 0.88 / 3.0 | 6.2 / 10.2 | 1.22 / 11.5 | 7.8 / 32 | 0.30 / 2.2 |
| 3 times the reads | 1.63 / 9.4 | 8.1 / 23.1 | 5.6 / 64 | 26 / 160 | 9.4 / 27 |
| Between | 0.89 / 3.5 | 6.2 / 10.3 | 1.21 / 8.2 | 8.0 / 43 | 0.30 / 3.5 |
| 5 times the writes | 3.9 / 41 | 25 / 71 | 256 / 2,198 | 561 / 2,286 | 0.29 / 1.2 |
| After | 0.96 / 5.4 | 6.4 / 12.3 | 5.2 / 1,439 | 13 / 1,506 | 0.30 / 2.4 |

The burst of reads is within limits by a small margin, and **that of writes is not**. With 1,000 hosts the generator lagged by 1.3 s at p99, so that
row measures the clients too.

`overload.json` (wait 1) had no view change, and every error was a definite refusal:

| Offered, op/s | Goodput | Within 100 ms | Time to a refusal, p99 | Answers per company and second |
|---|---|---|---|---|
| 100,000 mixed | 100,030 | 100,030 | | |
| 200,000 | 162,294 | 131,495 | 14 ms | 17,800 to 26,200 |
| 300,000 | 161,293 | 130,923 | 25 ms | 15,500 to 32,700 |
| 450,000 | 161,435 | 135,318 | 39 ms | 17,300 to 34,200 |
| 30,000 writes | 28,182 | 17,801 | 9 ms | 3,990 to 4,070 |
| 60,000 | 31,294 | 1,666 | 8 ms | 3,990 to 4,940 |
| 120,000 | 30,549 | 978 | 10 ms | 4,020 to 4,580 |
| 120,000, 95% from one company | 25,711 | 12,050 | 104 ms | That company 20,022; five others all of theirs, and one 78% |

## Rotation, cost and watchers (T7, T8)

Series A, one run each, with no failed request.

| Workload | On time | Reads | Writes | Busiest replica | Wait | Also |
|---|---|---|---|---|---|---|
| `rotation` | 100% | 1.25 / 8.6 | 8.0 / 37 | 2.52 cores, 2,278 MiB | 23 | No handshake; revocations saved in 6 and 8 ms |
| `two-down` | 99.95% | 0.97 / 11.0 | 8.2 / 64 | 2.45 cores, 2,362 MiB | 1 | Disk 2,003 to 2,338 MiB in 60 s; longest write stall 137 ms |
| `watchers` | 99.43% | 1.75 / 42 | 9.6 / 96 | 2.64 cores, 2,328 MiB | 21 | 45M deliveries to 40,000 watchers, 406 / 764 |

**T8 is met. T7 is missed for CPU** and met for memory. A run of 60 s cannot show that disk use is bounded.

## Faults (T1)

`rivenmoor-faults` at full size. No request failed, and each run had four view changes. Late requests are reads / writes.

| Series | On time | Longest stall, reads / writes | Reads | Writes | Generator's lag p99 | Wait |
|---|---|---|---|---|---|---|
| A, the machine's first run | 97.29% | 39 / 237 | 3.14 / 411 | 12.0 / 519 | 295 | 105 |
| C | 99.70% | 13 / 232 | 2.17 / 19.5 | 8.9 / 135 | 2.0 | 2 |
| C | 99.74% | 9 / 234 | 2.23 / 19.0 | 9.1 / 123 | 2.3 | 8 |

| Seconds | Event | Late in A | In C | In C |
|---|---|---|---|---|
| 50 to 53 | A revocation | 70,908 / 9,123 | 0 / 0 | 0 / 0 |
| 57 to 58 | The primary is paused | 11 / 546 | 13 / 482 | 26 / 508 |
| 62 to 63 | See below | 14,656 / 1,697 | 6,664 / 1,131 | 4,947 / 946 |
| 72 to 86 | A stale and a silent member, and a rotation | 7,024 / 901 | 1,126 / 78 | 1,435 / 88 |
| 94 to 95 | The primary delays proposals by 150 ms | 0 / 2,288 | 0 / 2,316 | 0 / 2,349 |

**T1 is met for errors and stalls, and missed for the share on time.** It allows 3,962 late requests. The slow primary takes 0.9 s to depose, which
alone is 59% of that. The paused primary continues at 63 s, but in series A the delay came before that. The generator collects once per run, so the likely
cause is that collection; its time was not recorded. Without that second, series C would have 99.899% and 99.889%. The 60 s of `rivenmoor` end before the first collection.

The fault proxy carries every peer link in this workload, and the medians without a fault are 1 ms (reads) and 2 ms (writes) above those of `rivenmoor`.
The rotation beside the silent member took 7 s, and the other 1.1 s.

[The chart](rivenmoor-faults.svg) shows the first run of series C. Its report was not kept, so the chart was drawn from the printed percentiles and late counts
per second, with the offered counts of series A, which has the same schedule.

## Recovery (T9)

| Event | Target | Series A | Series C |
|---|---|---|---|
| A partition without a quorum heals | 2 s | 0.61 s | Not run |
| Two paused primaries in a row | 2 s | 0.32 s | 0.32 s |
| 40,000 sessions reconnect and read | 5 s | 1.29 s | 1.30 s |
| All restart: every replica is healthy | | 5.4 s | 7.3 s |
| All restart: requests are on time | 10 s | **13.1 s** | **16.8 s** |
| Requests that failed meanwhile; of those, never sent | | 25,027; 25,026 | 126,720; 124,510 |
| A wiped replica votes again | 30 s | 11.9 s | 12.1 s |
| Wait | | 3; 20 for `heal` | 8 |

After the restart the first answers come within 4 s, but the backlog fills the generator's 100,000 outstanding requests, and it lags by 5 to 7 s.
Series A counted 137,000 widened reads. The later commit, which sheds reads, did worse; one run each cannot tell whether that is the cause.
Each run also had one second, 23 to 26 s after the wipe, with 13,000 to 18,000 late requests, whose cause was not found.

## Scale (T11)

Series C, one run each, with no failed request. [89](0089-separate-machine-runs.md) has 13 and 31 replicas.

| Workload | On time | Reads, first phase | Writes | Resident | Disk | Set-up | Wait | Recovery |
|---|---|---|---|---|---|---|---|---|
| 100,000 sessions, 200,000 keys | 100% | 0.94 / 5.2 | 6.5 / 13.7 | 2,087 MiB | 445 MiB | 23 s | 1 | All sessions reconnect in 3.0 s |
| 20M keys of 64 bytes | 99.86% | 1.24 / 15.2 | 7.6 / 27 | 4,568 MiB | 7,996 MiB | 310 s | 17 | A restart 4.4 s; a rebuild 62 s |

Uniform keys among 20M gave 1.27 / 13.1 and 7.5 / 54. During the rebuild, reads took 1.83 / 34 and writes 10.8 / 113; the load ended 7 s before it did.
That run had two view changes, although its faults hit only backups. They were not investigated.

## Workloads that were not tuned to, against 21ebd8d

Series C, alternately, each commit with its own harness. **The workloads were shortened**: `untuned.json` to 200,000 keys, 10,000 sessions and phases
of 4 s (the burst 2 s), and `heavy-tail.json` to the same size and 8 s. The last two rows are `capacity-search.json` and `write-capacity.json` at one rate for 5 s.
The read-back sample was 2,000. No request failed. The waits were 146, 44 and 8 for 21ebd8d, and 55, 12 and 1 for 261b716.

| Phase | Read p99, 21ebd8d | 261b716 | Write p99, 21ebd8d | 261b716 | Late, 21ebd8d | 261b716 |
|---|---|---|---|---|---|---|
| Another seed | 264; 158; 109 | 20; 3.8; 3.4 | 302; 226; 163 | 52; 12; 10 | 26,011; 7,479; 2,771 | 0; 0; 0 |
| Uniform keys | 340; 187; 753 | 69; 4.5; 3.3 | 529; 276; 1,000 | 167; 20; 12 | 34,022; 11,379; 46,960 | 1,421; 0; 0 |
| One hot key | 489; 157; 191 | 5.7; 12; 6.6 | 491; 148; 151 | 12; 21; 22 | 88,511; 10,572; 18,207 | 0; 0; 0 |
| Reads of the latest writes | 202; 123; 86 | 13; 46; 3.4 | 273; 137; 105 | 19; 109; 12 | 13,642; 3,076; 502 | 0; 237; 0 |
| A burst of 15,000 uniform writes a second | 1,447; 859; 681 | 159; 124; 128 | 3,908; 2,662; 2,216 | 557; 382; 464 | 83,147; 77,191; 79,788 | 25,114; 16,598; 22,763 |
| After the burst | 1,333; 1,124; 1,213 | 54; 91; 132 | 3,704; 2,320; 2,348 | 429; 178; 270 | 123,419; 125,511; 124,540 | 1,680; 1,486; 2,943 |
| Lists, transactions, deletes | 1,002; 483; 477 | 3.9; 3.8; 3.2 | 1,441; 514; 251 | 14; 12; 12 | 85,416; 38,512; 15,880 | 0; 0; 0 |
| 2,000 watchers | 172; 162; 167 | 7.9; 7.2; 7.1 | 256; 216; 202 | 31; 16; 44 | 10,981; 9,430; 14,698 | 0; 0; 0 |
| Heavy-tailed values | 260; 272; 215 | 8.1; 4.2; 3.6 | 407; 349; 244 | 34; 15; 14 | 55,653; 31,766; 20,803 | 0; 0; 0 |
| 16 hosts, 70,000 op/s | 444; 327; 326 | 17; 8.9; 6.4 | 773; 432; 450 | 45; 21; 17 | 279,342; 181,428; 114,241 | 0; 0; 0 |
| 14,000 writes a second | | | 330; 416; 214 | 69; 25; 20 | 38,104; 26,437; 19,723 | 0; 0; 0 |

The gain holds in every row. The old commit's backlog from the burst lasts into the phase with lists, so that row overstates it. One figure is
worse: watchers' delivery p99 was 674, 640 and 695 ms, and is 758, 765 and 751.

No run of any series had a violation.
