# The release against v0.5.0 on loopback

## Question

Which loopback targets does the new request path meet, and is anything slower than in v0.5.0 (1a3c1904)?

## Answer

**It meets none of the measured targets. It is faster than v0.5.0 in each round of every saturation case and under faults, but most short CLI commands take 3 to 6 ms longer, and writes get a smaller share of a surge.** No run had a violation.

| Target | Result | New | v0.5.0 |
|---|---|---|---|
| T1: 99.99% on time under faults, no error | Missed, by 75 requests in one run | 99.988%, no error | 98.05%, no error |
| T2: a read's p99 is a fifth of etcd's | Missed | 15 to 20 ms; etcd 14 | 27 to 44 ms |
| T4: 3 times etcd's saturation from 16 hosts | Missed | 1.62, 1.85, 1.82 | 1.34, 1.60, 1.62 |
| T4: twice from 2,000 hosts | Missed | 1.35, 1.26, 1.40 | 0.75, 0.78, 0.86 |
| T5: 2.5 times with writes of 64 bytes | Missed | 1.52, 1.58, 1.67 | 1.44, 1.49, 1.61 |
| T7: 1.2 cores and 3 GiB with two replicas down | Missed for CPU | 2.05 cores, 1.8 GiB | Not run |
| T12: a surge | Missed | One of six runs met every verdict | None of three |
| No single operation is slower | Missed for the CLI | [Below](#single-operations) | |
| A put of 1 MiB is as fast as in v0.3.0 | Not compared; probably missed | 0.83 of v0.5.0's time | v0.3.0 once took 0.61 of the time of a commit before v0.5.0 |
| T13, T15, T17, T23 | Not measured | | |

## Method

Each series ran on a new, otherwise idle virtual machine with 32 cores (AMD EPYC): three alternating rounds without a warm-up, the older build first, each with its own harness. Every run is listed. Steal is in cores.
**The data sets are smaller than the targets',** to fit four series into an hour, and so is the read-back sample of 1,000 keys.

```sh
F='--heptad-binary bin/heptad --read-back-sample 1000'

# Saturation. From 2,000 hosts, the patch also has "host_count":2000,"session_count":4000, and etcd --etcd-clients 2000.
# writes.1-mib has no patch. etcd 3.7.4 ran directly after the new build, and both builds' ratios use those runs.
bin/heptad-harness-peers suite workloads/suites/saturation.json --cases '^(mixed|writes)$' --targets heptad,etcd \
    --patch '{"key_count":50000}' -- $F --replica-cores 3

# Surges and single operations.
bin/heptad-harness suite workloads/suites/overload.json --cases '^surge' --patch '{"key_count":50000}' -- $F --replica-cores 1
go test ./internal/testing/endtoend -run '^$' -bench Lifecycle -benchtime 15x
go test ./internal/testing/endtoend -run '^$' -bench 'List$|Bulk' -benchtime 1x

# rivenmoor, rivenmoor-faults and two-down, with 400,000 keys and 20,000 sessions. Phases of 60 s last 20 s.
sed 's/2000000/400000/;s/40000,/20000,/;s/"60s"/"20s"/;s/"at": "30s"/"at": "10s"/' workloads/NAME.json > short.json
bin/heptad-harness run short.json $F --replica-cores 3 --report report.json
```

## Saturation, at db582f44

| Case | Store | op/s | A replica's CPU time per operation, µs | The generator's | Steal |
|---|---|---|---|---|---|
| `mixed`, 16 hosts | New | 196,032, 228,232, 222,099 | 13.6, 12.0, 12.4 | 31, 29, 28 | 0.35, 0.01, 0.02 |
| | v0.5.0 | 161,907, 197,432, 197,908 | 16.9, 13.9, 13.9 | 39, 38, 39 | 0.12, 0.08, 0.01 |
| | etcd | 120,679, 123,081, 121,825 | 18.5, 18.5, 18.2 | 62, 60, 62 | 0.03, 0.01, 0.03 |
| `mixed`, 2,000 hosts | New | 96,406, 98,860, 103,244 | 28.7, 28.2, 27.1 | 109, 108, 103 | 0.03, 0.01, 0.01 |
| | v0.5.0 | 53,760, 61,368, 63,364 | 51.0, 44.4, 44.1 | 201, 174, 170 | 0.31, 0, 0 |
| | etcd | 71,399, 78,321, 73,607 | 33.3, 31.1, 33.1 | 149, 135, 143 | 0.03, 0, 0.01 |
| `writes` | New | 74,397, 80,074, 81,711 | 34.6, 32.6, 32.1 | 53, 49, 52 | 0.03, 0.01, 0.01 |
| | v0.5.0 | 70,240, 75,110, 78,784 | 35.2, 33.2, 32.0 | 66, 64, 65 | 0.13, 0.01, 0.01 |
| | etcd | 48,790, 50,562, 48,933 | 45.9, 45.7, 42.9 | 91, 92, 93 | 0.01, 0.01, 0.01 |
| `writes.1-mib` | New | 104, 105, 98 | 14,737, 14,385, 14,984 | 6,077, 5,823, 6,081 | 0, 0, 0 |
| | v0.5.0 | 89, 94, 94 | 19,508, 19,017, 18,363 | 38,179, 43,704, 35,585 | 0.02, 0.01, 0 |

Only the gains from 2,000 hosts and with 1 MiB have ranges that do not overlap. Heptad had no error or view change. In `writes`, etcd refused 14,400, 29,714 and 9,782 requests as "too many requests".
From 2,000 hosts the generator uses 10.5 to 10.7 of its 11 cores, with etcd too, so that ratio mostly compares the clients.

## Surges, at ee201463

The surge is three times each build's own saturation for 30 s. Pairs are reads / writes, and bold figures fail a verdict. Steal was at most 0.03. v0.5.0 did not run from 16 hosts.
This commit lacks the bound on a throttled lane's spacing, which the release has: see [below](#the-spacing-of-a-throttled-lane-by-itself).

| Hosts, build | Saturation, op/s | Within 500 ms, % of it | The same in op/s | Within 100 ms, op/s | On time 2 s later, % | View changes |
|---|---|---|---|---|---|---|
| 1,000, new | 47,694 | 128 / **66** | 55,423 / 2,846 | 8,250 | **91.48** / **46.05** | **2** |
| | 45,234 | 130 / **86** | 53,417 / 3,539 | 6,754 | 99.94 / 99.76 | 0 |
| | 41,221 | 146 / 93 | 54,863 / 3,475 | 7,995 | 99.72 / **94.80** | 0 |
| 1,000, v0.5.0 | 18,165 | **87** / 144 | 14,291 / 2,382 | 2,598 | **96.81** / 99.62 | 0 |
| | 19,421 | 102 / 138 | 18,089 / 2,445 | 2,965 | **98.58** / **94.37** | 0 |
| | 23,569 | **80** / 109 | 17,162 / 2,341 | 2,585 | **98.59** / 99.16 | 0 |
| 16, new | 92,740 | **74** / **85** | 62,418 / 7,180 | 7,498 | 100 / **98.61** | 0 |
| | 86,094 | **76** / **84** | 59,740 / 6,550 | 7,498 | 99.82 / **93.26** | 0 |
| | 82,598 | 93 / 99 | 69,474 / 7,406 | 10,100 | 100 / 99.90 | 0 |

Of the new build's errors in a surge, 97.8 to 99.7% were definite refusals. The two view changes had no fault or steal as a cause, and were not investigated.

## The normal load, at 714f66a2

33,000 op/s from 1,000 hosts. `rivenmoor` rotates all keys once, except with etcd. No run had an error.

| Workload | Store | Late reads / writes | On time, % | Read p50 / p99, ms | Write p50 / p99 | View changes | Busiest replica, cores / MiB | Steal |
|---|---|---|---|---|---|---|---|---|
| `rivenmoor` | New | 606 / 335 | 99.86 | 2.4 / 18 | 11 / 50 | 0 | 2.19 / 1,826 | 0.01 |
| | | 114 / 228 | 99.95 | 2.4 / 15 | 11 / 43 | 0 | 2.23 / 1,819 | 0.01 |
| | | 274 / 268 | 99.92 | 2.4 / 20 | 11 / 49 | 0 | 2.22 / 1,829 | 0.01 |
| | v0.5.0 | 466 / 113 | 99.91 | 4.4 / 44 | 17 / 60 | 1 | 2.45 / 1,682 | 0.10 |
| | | 21 / 2 | 99.997 | 4.2 / 28 | 15 / 37 | 0 | 2.41 / 1,664 | 0.01 |
| | | 14 / 524 | 99.92 | 4.2 / 27 | 16 / 87 | 0 | 2.43 / 1,676 | 0.01 |
| | etcd | 0 / 0 | 100 | 6.6 / 14 | 4.7 / 10 | 0 | 2.17 / 3,226 | 0.06 |
| `rivenmoor-faults`, 120 s | New | 2 / 469 | 99.988 | 2.4 / 7.9 | 12 / 34 | 4 | 2.15 / 2,343 | 0.01 |
| | v0.5.0 | 56,193 / 20,867 | 98.05 | 5.9 / 118 | 25 / 156 | 5 | 2.34 / 2,239 | 0.02 |
| `two-down` | New | 1,884 / 589 | 99.63 | 2.4 / 43 | 11 / 96 | 0 | 2.05 / 1,823 | 0 |

In `rivenmoor`, an operation costs a replica with its embedded gateway 66 to 67 µs instead of 72 to 74, the generator 162 instead of 260 to 266, and 7.1 packets instead of 8.1.
The new build's runs of 20 s had more late reads than its run of 120 s with faults. The seconds in which they fell were not recorded.

**T23 gave no result.** `rivenmoor` with 10,000 hosts has one generator process, which reached its limit of 20,000 open files and did not finish in 90 s. It needs a fleet's several generators.

**`make bench-consortium-quick`** ran once, with 0.01 cores of steal. Its worst share was 68.3%, and 67 requests of restarted workloads were not sent. It compresses every fault's duration tenfold, so it does not measure T15.
The phases' worst shares in % were: `steady` 95.8, `read_burst` 100, `login_burst` 99.7, `site_loss` 65.9, `gray_failures` 93.1, `byzantine` 92.6 and `mass_rotation` 99.1.

## Single operations

Milliseconds at ee201463, with v0.5.0 in parentheses, on seven idle, unpinned replicas. Each of three figures is the median of 15 calls, except the mean of `put+watch`; a lone figure is one call.
Bold means that every round was slower than all of v0.5.0's. Values have 64 bytes unless stated, and the client's `delete` also undeletes. Steal was not recorded; the surges that followed had almost none.

| Operation | Go client | CLI | Agent |
|---|---|---|---|
| `get` | 0.477, 0.454, 0.607 (0.752, 0.568, 0.675) | **34.5, 33, 33.6** (29.1, 30.1, 30.2) | 0.892, 0.751, 0.898 (1.03, 0.982, 1.06) |
| `rollback` | 6.38, 6, 6.45 (6.24, 6.3, 6.33) |  |  |
| `put` | 5.61, 5.33, 5.13 (5.2, 5.53, 5.58) | **39.3, 39.7, 39.9** (35.8, 38.9, 35.7) | 6.54, 6.54, 6.6 (6.35, 6.94, 6.76) |
| `metadata` | 0.716, 0.724, 0.695 (1.04, 0.869, 0.79) | **32.1, 30.8, 32.5** (28.5, 29.3, 29.4) | 1.02, 1.19, 1.16 (1.17, 1.29, 1.16) |
| `delete` | 4.61, 4.62, 4.5 (4.39, 4.09, 4.57) | **38.5, 37.7, 38** (33, 35.2, 33.6) | 5.63, 5.99, 5.9 (5.8, 5.83, 5.73) |
| `get/1MiB` | 7.54, 7.49, 8.09 (9.61, 8.31, 8.23) | **46.3, 45.5, 46.9** (41.4, 40.3, 40.5) | 8.63, 8.8, 8.36 (12.2, 10.5, 8.54) |
| `rollback/1MiB` | 41.3, 37.8, 39.6 (51.6, 49.1, 47) |  |  |
| `put/1MiB` | 33.7, 32.3, 32.8 (52.5, 39.5, 38.8) | 75.1, 72, 74 (98.4, 91.6, 96.4) | 44.4, 43.1, 47.2 (60.4, 46.9, 47.3) |
| `metadata/1MiB` | 0.743, 0.779, 0.69 (0.903, 0.656, 0.845) | **33.6, 33.3, 31.6** (31.1, 28.4, 28.9) | 1.14, 1.22, 1.03 (1.31, 1.17, 1.24) |
| `delete/1MiB` | 5.05, 5.08, 4.48 (5.24, 4.72, 4.25) | **37.7, 37.3, 37.2** (33.5, 35.1, 35.8) | 5.65, 5.7, 6.39 (5.78, 5.83, 6.22) |
| `txn/2` | 5.4, 5.25, 5.65 (4.91, 5.75, 5.49) | **39.4, 40.1, 41.5** (36.2, 35.3, 37.2) |  |
| `multi-get/2` | 0.702, 0.79, 0.769 (0.824, 0.909, 0.861) | **35.1, 35.7, 36.4** (32.6, 31.9, 33.9) |  |
| `txn/256` | 8.58, 7.48, 8.39 (9.09, 8.02, 9.44) | **43, 45.2, 46** (41.7, 41.2, 42) |  |
| `multi-get/256` | 2.19, 2.42, 1.96 (2.57, 2.13, 2.19) | 36.9, 39.7, 39.7 (34.9, 36.9, 37.1) |  |
| `put+watch` | 6.73, 7.09, 6.98 (6.7, 6.78, 6.72) |  |  |
| `1000names` | 102 (137) | 47.8 (33.1) | 3.21 (3.17) |
| `1000prefixes` | 11 (8.55) | 52.9 (33.8) | 10.2 (7.81) |
| `1Mnames` | 1459 (1442) | 1653 (1731) | 1512 (1607) |
| `import/10x64B` |  | 46.2 (37.6) |  |
| `export/10x64B` |  | 46.1 (34.1) |  |
| `sync/10x64B` |  | 54.7 (45.7) |  |
| `exec/10x64B` |  | 54.7 (39.6) |  |
| `import/10000x64B` |  | 187 (195) |  |
| `export/10000x64B` |  | 152 (142) |  |
| `sync/10000x64B` |  | 1552 (1746) |  |
| `exec/10000x64B` |  | 143 (170) |  |
| `import/100000x64B` |  | 1184 (1371) |  |
| `export/100000x64B` |  | 971 (994) |  |
| `import/32x1MiB` |  | 624 (1457) |  |
| `export/32x1MiB` |  | 695 (672) |  |
| `sync/32x1MiB` |  | 366 (327) |  |

The CLI's loss is about the same for every short command, which suggests the start of the process or of its channels. It was not profiled. Backups and restores did not run.

## The spacing of a throttled lane by itself

41699ed3 with and without the bound of 10 ms on the spacing of a throttled lane's batches (14773b5b), in a surge of 12 s. The build with the bound always ran second.

| Hosts, bound | Saturation, thousand op/s | Reads within 500 ms, thousand op/s | Writes | Reads within 100 ms | Writes on time 2 s later, % | View changes | Steal in the surge |
|---|---|---|---|---|---|---|---|
| 1,000, without | 40.4, 45.7, 41.8 | 33.6, 61.9, 48.1 | 1.1, 3.2, 2.8 | 1.8, 11.7, 5.7 | 9.4, 98.2, 97.6 | 1, 0, 1 | 7.35, 0, 0.01 |
| 1,000, with | 26.9, 38.2, 30.7 | 38.7, 43.7, 31.8 | 1.6, 3.4, 1.9 | 8.2, 11.1, 6.3 | 85.5, 98.6, 99.9 | 1, 1, 0 | 2.28, 0.01, 1.03 |
| 16, without | 48.8, 88.5, 83.4 | 36.9, 72.4, 68.2 | 3.5, 8.3, 7.8 | 1.8, 11.9, 11.2 | 70.5, 99.6, 99.8 | 1, 0, 1 | 7.59, 0, 0.01 |
| 16, with | 49.5, 79.6, 76.0 | 47.7, 57.6, 59.2 | 5.8, 6.5, 6.6 | 5.5, 8.2, 6.9 | 99.9, 99.8, 97.5 | 0, 0, 0 | 0.80, 0.59, 0.02 |

It shows no gain on loopback. In the last two rounds it has fewer reads, but also more steal, so a loss is not proven. It was removed, and restored in 29f5a4dc, because without it too few puts of the simulated fleet's overload are on time.
