# Figures before the manual was shortened

[The performance page](../../docs/performance.md) now has only the latest figure of each measurement. These are its sections as of d92163e7, with the comparisons with v0.3.0 and the side runs, and the benchmarks of three other pages.
Entries [1200](1200-the-consortium-on-separate-machines.md) and [1230](1230-figures-for-the-release.md) mean these tables where they refer to that page. Nothing was measured again.

## Targets

| # | Target | Measured | Result | Commit | Workload or command |
|---|---|---|---|---|---|
| T1 | Under mixed faults, 99.99% on time and no error | 97.8, 98.3, 97.7% and no error. With 400,000 keys and 20,000 sessions, an earlier commit had 97.2, 97.2, 99.0%, and v0.3.0 99.70, 99.97, 99.90% and 2 refusals | Missed | 96506bfb; 4dd9f73e | `rivenmoor-faults` |
| T2 | Read p99 <= 1/5 of etcd's | 40, 28, 28 ms; etcd 23, 23, 16; v0.3.0 30 (4.6 cores stolen), 24 (0.8), 11 | Missed | bfed7c87 | `make bench`, short |
| T4 | Saturation at 10 reads per write: 3 times etcd's from 16 hosts, and 2 times from 2,000 | From 16: 177 (0.7 cores stolen), 193, 158 thousand op/s. An earlier commit had 168, 181, 176, or 2.4, 1.9, 1.5 times etcd's; v0.3.0 182, 202, 194. From 2,000: 64, 62, 66, or 0.93 to 0.96 times; v0.3.0 77, 84, 84 | Missed | 96506bfb; 34d483b6; bfed7c87 | `make bench-saturation` |
| T5 | Saturation with writes of 64 bytes: 2.5 times etcd's | 67, 71, 71 thousand op/s. An earlier commit had 71, 70, 69, or 1.5, 1.6, 1.4 times etcd's; v0.3.0 77, 82, 79 | Missed | 96506bfb; 34d483b6 | The same |
| T7 | With two replicas down, <= 1.2 cores and 3 GiB | 2.2 to 2.3 cores and 1.7 GiB, with 99.0, 99.4, 99.4% on time; v0.3.0 2.1 to 2.2 cores, with 99.98% or more | Missed | bfed7c87 | `two-down`, short |
| T8 | Rotation: no handshake, error or late request; a revocation as fast as a write | No error, but 15 handshakes and 156 late requests of 660,000; revocations in 14 and 13 ms, and the median write in 15 | Missed | bfed7c87 | `rotation` |
| T9 | On time 2 s after a heal or two bad primaries, 5 s after a reconnect, and 10 s after a restart of all; a wiped replica serves in 10 s | 1.3, 0.9, 1.7 and 8.2 s; the wiped replica 17.8 s | Missed for the wiped replica | e5177182 | `heal`, `recovery` |
| T12 | At three times saturation, >= 90% of it within 500 ms; 99% on time 2 s later; no view change | With one core per replica and 1,000 hosts: 81% for reads, and 97.6% later. With 16 hosts: 111%, and 96.3% of writes later. No view change | Missed | bfed7c87 | `make bench-overload BENCH_CASES=^surge` |
| T13 | Beside a flood: no error, get p99 <= 25 ms, put p99 <= 100 ms, revocation <= 1 s | Of 26 cases, 14 ran and 11 pass. No error, get p99 <= 18 ms, revocation <= 0.9 s. Beside three floods of writes, put p99 is 139 to 535 ms | Missed | 4dd9f73e | `make bench-isolation` |
| T14 | `consortium`: the worst share within its deadline is 99.9% | At the full rate, 0.04% even without faults. At a quarter of the size, 82.2%, and 99.6% without a company whose generator lacked CPU time | Missed | 43a263c7; 4dd9f73e | [Four sites](#four-sites) |
| T15 | `consortium-local`: 99.7%, and 99.99% in its steady phase | 96.0%, and 99.6% in the steady phase | Missed | Before 4dd9f73e | The same |
| T16 | Loss of the primary's site: writes stall <= 700 ms and reads <= 150 ms; caught up 30 s after its return | The longest stalls of the two runs with faults were 372 and 110 ms for writes, and 35 and 33 ms for reads. Caught up after 16 and 13 s | Met | The same | The same |
| T17 | 40,000 hosts; each costs a replica no descriptor and <= 4 KiB | At 10,000 hosts: no descriptor and 5.4 kB, and 19 kB at the gateway. 40,000 did not finish their logins in 150 s | Missed | a313561f | `LoginBurst` |
| T18 | A change reaches 10,000 hosts in 250 ms; 1,000,000 idle watches cost a replica <= 0.05 cores | The last host has the value after 0.44 to 1.08 s with `WatchSecret`, and 0.54 to 7.1 s with `Watch` and `Get`, in 7 changes each; 0.58 cores | Missed | 34d483b6 | `FleetWatches`, with `-watches 1` and with `-idle-only` |
| T19 | 10,000 logins or data key fetches at once all succeed, at >= 90% of the paced rate; losing a gateway makes no request late | All succeed. Logins: 688 a second, 78% of paced. Fetches: 1,723, 19%. A gateway's loss was not measured | Missed | a313561f | `LoginBurst`, `DataKeyBurst` |
| T20 | Bytes between companies: <= 800 per read and 7,000 per write, of which the primary sends 600 | | Not measured | | |
| T21 | No refusal with a cold page cache; a page of 500 names <= 2 lone gets; disk <= twice the stored bytes | No refusal, but only 77% on time; 1.5 to 1.7 gets from the store, and 1.9 to 2.2 before a checkpoint; 1.7 times, 20 s after the keys were loaded | Met, except for a page before a checkpoint | e5177182 | `rivenmoor` for 20 s, with the value files evicted every 0.1 s; `LonePage` |
| T22 | With 13 members, four of them faulty, a third of `consortium-local` meets T15 | With only 60 hosts on six busy cores, 99.0% of reads and 88.9% of writes | Missed | Before 4dd9f73e | [Method](../consensus/1212-faults-on-four-sites.md) |

Later targets have replaced T3, T6, T10 and T11. etcd 3.7.4 has seven members on the same cores, with syncs, mutual TLS and linearizable reads.
[harness.md](../../docs/internals/harness.md) describes the workloads. For a row that names a workload or a benchmark, run:

```sh
make build
bin/heptad-harness run workloads/NAME.json --heptad-binary bin/heptad --replica-cores 3 --read-back-sample 20000 --report report.json
go test ./internal/testing/endtoend/gateways -run '^$' -bench NAME -benchtime 1x -timeout 30m    # LonePage: 100x
make bench-saturation BENCH_CASES='^mixed$$' BENCH_FLAGS='--etcd-clients 2000' \
    BENCH_SUITE_FLAGS="--patch '{\"host_count\":2000,\"session_count\":4000}'"                  # T4 from 2,000 hosts
```

## Four sites

**200,000 workloads are on time at about 18,000 op/s, but not at twice that. At the 73,000 of `consortium`, the cluster is unusable.**

Each result is one run on about 50 virtual machines, with 8 cores per replica and the workload's round trips and packet loss. Their network is a tunnel that takes about a core of each server's machine.
The companies' links were not limited to 1 Gbit/s, and egress was not measured. The deadlines are 150 ms for a read, 300 ms for a write, and 1 s for a first secret or a watched change.
[harness.md](../../docs/internals/harness.md#a-fleet-on-separate-machines) has the commands, and [the journal](../performance/1200-the-consortium-on-separate-machines.md) every run.

**The whole fleet** has 200,000 workloads on 10,000 hosts, 5,000,000 keys and 1,000,000 watches. It ran with 8 gateways per company and no fault but a revocation every minute. Its answers were not checked.

| Rate in op/s, in this order | Seconds | Worst share of reads, % | Of writes, % | |
|---|---|---|---|---|
| 18,250 | 20 | 99.98 | 100 | |
| 36,500 | 55 | 81.4 | 71.8 | A revocation made the largest company late for 30 s |
| 54,750 | 30 | 38.5 | 53.0 | |
| 73,000 | 45 | **0.04** | 16.2 | A quarter of all requests failed |
| 18,250 | 60 | 58.0 | 56.5 | Normal after 10 s, except for one company whose generator lacked CPU time |

**A quarter of `consortium`** has 50,000 workloads and 18,250 op/s, for 30 minutes with every fault. Three unplanned faults came on top. org7's replica lost its machine at 1,035 s,
and org5's first gateways and issuer theirs near the end. From 1,350 s, one of org5's generator machines lost about half its cores to steal; until then the worst share was 99.69%.

| Company | Reads on time, % | Writes on time, % | Read p50 / p99, ms | Write p50 / p99, ms |
|---|---|---|---|---|
| org1 (the largest) | 99.92 | 99.86 | 38 / 79 | 146 / 205 |
| org2 | 99.92 | 99.92 | 36 / 70 | 143 / 190 |
| org3 | 99.95 | 99.93 | 36 / 70 | 141 / 194 |
| org4 | 99.98 | 99.93 | 36 / 57 | 142 / 188 |
| org5 | 91.09 | **82.20** | 44 / 1,724 | 148 / 3,154 |
| org6 | 99.94 | 99.96 | 43 / 65 | 143 / 211 |
| org7 (the farthest) | 99.94 | 99.61 | 81 / 95 | 226 / 268 |

The largest company's servers used 3.1 cores. Of 34 million operations, 1,561 failed and none had a wrong answer. The harness still fails the run, because the lost replica never returned.

![Shares on time, latencies and cores over the 30 minutes](consortium-quarter.png)

| Other run | Result |
|---|---|
| `consortium-local`, with 8 gateways per company and tracing | No error or violation. Worst shares: 97.7% of reads, 96.0% of writes. During the site's loss, 91.8% of org1's reads. Two slow primaries were not replaced, under an earlier rule |
| etcd at 18,250 op/s without faults, with clients that use every member in turn | By company, reads take 135 to 161 ms at p50 and 357 to 438 at p99; writes 99 to 123 and 248 to 315 |
| Power loss of the primary's site, and then of all replicas, at 3,000 op/s on 4 cores | Write p99 of 690 ms for 2 s; normal 2 s after the restart of all. No error or violation |

## Soak

`workloads/soak.json` ran once at 3224c76e for 60 minutes, with a tenth of its keys and load, a key rotation every 3 minutes and 36 random faults, on the disk of a busy machine. It had no violation or error, and 99.97% on time.
A replica's memory stayed at 1.6 GiB. **Its disk use and file descriptors were not flat.** In the last third they rose from 1,431 to 1,585 MiB and from 85 to 96, and the last sample had 195 descriptors. A shorter run traced that to the audit logs, which grow toward their budgets, and to dead bytes between erasure passes. The full soak has not run since `flatness` allows for both. At that load the audit logs do not reach their budgets, so it cannot detect a leak in them.

## Single operations

Seven idle replicas, unpinned. Each cell is the median of three runs in milliseconds, with v0.3.0 in parentheses. Each CLI command is a new process.
Long lists are faster than in v0.3.0, small puts are as fast, and **most other operations are slower**. A put of 1 MiB loses most, because its seven copies pass through one gateway.

```sh
go test ./internal/testing/endtoend -run '^$' -bench Lifecycle -benchtime 15x
go test ./internal/testing/endtoend -run '^$' -bench 'List$|Bulk' -benchtime 1x
go test ./internal/testing/endtoend/restore -run '^$' -bench BackupAndRestore -benchtime 1x
```

| Operation, at 4dd9f73e; lists at e5177182 | Go client | CLI | Agent |
|---|---|---|---|
| get, 64 B | 0.61 (0.52) | 28 (25) | 1.1 (0.78) |
| get, 1 MiB | 6.8 (5.4) | 38 (33) | 8.3 (6.6) |
| put, 64 B | 4.4 (4.4) | 34 (34) | 5.7 (5.7) |
| put, 1 MiB | 31 (19) | 76 (57) | 38 (35) |
| Transaction, 2 keys | 4.4 (4.2) | 34 (32) | |
| Transaction, 256 keys | 7.4 (6.1) | 38 (35) | |
| Get of 256 keys | 2.2 (2.8) | 35 (28) | |
| One-level list, 1,000 prefixes | 7.7 (19) | 38 (35) | 10 (23) |
| Recursive list, 1,000,000 names | 1,618 (2,889) | 1,988 (2,890) | 1,764 (2,725) |

| Command, at e5177182 | 10 keys | 10,000 keys | 100,000 keys | 32 values of 1 MiB |
|---|---|---|---|---|
| `kv import` | 44 (32) | 195 (163) | 1,363 (1,108) | 1,347 (807) |
| `kv export` | 37 (33) | 153 (147) | 1,114 (1,036) | 632 (651) |
| `sync --once` | 52 (48) | 1,747 (1,637) | | 355 (279) |

| Command, at a313561f | 10 keys | 200,000 values of 620 B | 128 values of 1 MiB |
|---|---|---|---|
| `backup create` | 97 (70) | 1,525 (1,061) | 629 (427) |
| `backup verify` | 24 (21) | 129 (122) | 66 (66) |
| `restore approve` | 44 (37) | 204 (144) | 108 (84) |
| `restore apply` | 94 (85) | 309 (259) | 196 (189) |

## Striped links

```sh
go test -exec 'unshare --net' ./internal/network/stripe -run '^$' -bench WAN -benchtime 1x -timeout 1h -wan-duration 15s
```

Each message is echoed over an emulated path of 78 ms with loss in both directions. These are single runs of 15 s, four at a time on three cores of a busy virtual machine.
The first row has only 300 samples, and the last 1,500. Bytes are per message, with all headers and acknowledgments.

| Loss | Messages | One BBR connection: p50 / p99 / p99.9, ms | Bytes | Link: p50 / p99 / p99.9, ms | Bytes | Stripes |
|---|---|---|---|---|---|---|
| 0.1% | 200 B every 50 ms | 79 / 159 / 209 | 286 | 79 / 84 / 92 | 718 | 8 |
| | 200 B every 3 ms | 79 / 152 / 167 | 281 | 79 / 83 / 91 | 358 | 10 |
| | 1.5 KB every 1 ms | 79 / 223 / 331 | 1,667 | 80 / 93 / 124 | 1,923 | 41 |
| | 30 KB every 10 ms | 82 / 337 / 396 | 31,318 | 82 / 95 / 97 | 35,203 | 55 |
| 2% | 200 B every 50 ms | 79 / 208 / 216 | 291 | 79 / 104 / 171 | 829 | 8 |
| | 200 B every 3 ms | 121 / 270 / 329 | 298 | 79 / 99 / 122 | 536 | 12 |
| | 1.5 KB every 1 ms | 231 / 758 / 777 | 1,689 | 89 / 105 / 143 | 2,518 | 49 |
| | 30 KB every 10 ms | 243 / 629 / 689 | 32,564 | 96 / 122 / 150 | 42,131 | 64 |

Losses shrink the stripes' congestion windows over minutes. In runs of 240 s at 0.1%, the link had 81 / 95 / 104 ms with 1.5 KB, and 83 / 102 / 118 ms with 30 KB.

## Event loops

```sh
go test ./internal/network/eventloop -run '^$' -bench 'Echo|Idle'
go test ./internal/network/eventloop -run '^$' -bench FanOut -benchtime 1x
```

An idle connection takes 9 KB of heap, of which `crypto/tls` holds 7 KB, and no goroutine. That was measured with 2,000 connections.

`BenchmarkFanOut` measures only I/O, on loopback. These are single runs of 2 s on four cores of a virtual machine (AMD EPYC); [the journal](../network/2310-event-loop.md) has the other variants.

| Hosts | Requests a second | Gateway, µs per request | Member, µs | p50, ms |
|---|---|---|---|---|
| 1, closed loop | 4,080 | 152 | 14 | 0.24 |
| 16, closed loop | 38,000 | 26 | 2.5 | 0.41 |
| 1,430 | 10,000 | 38 | 1.9 | 2.1 |
| 1,430, with a tick of 2 ms | 10,000 | 31 | 1.3 | 3.7 |
| 1,536 | 27,000 | 22 | 0.7 | 4.7 |

## Storage


```
go test ./internal/storage/kvstore -run '^$' -bench 'Store$/2000k-650B' -benchtime 1x -cpu 3
go test ./internal/storage/kvstore -run '^$' -bench TwoMillionKeys -benchtime 1x -cpu 3
go test ./internal/storage/kvstore -run '^$' -bench Scrub -cpu 1
go test ./internal/state -run '^$' -bench Machine -benchtime 1000000x -keys 200000 -value-bytes 64
go test ./internal/storage/wal ./internal/state/mvcc -run '^$' -bench 'WAL|Commit|Lattice|Small'
```

The figures are in journal entries [70](../storage/0070-state-store.md), [122](../storage/0122-execution-and-checkpoint-cost.md) and [179](../storage/0179-checkpoints-by-chunk.md).
