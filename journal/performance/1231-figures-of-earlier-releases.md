# Figures of earlier releases

`docs/performance.md` had these sections at e5177182. They mixed figures of v0.1.0, v0.3.0 and later commits, against targets that have since changed, so a reader could not tell
what held. [1230](1230-figures-for-the-release.md) replaces them. The machine and method are those of [196](0196-figures-after-the-isolation-work.md).

## Targets

For a row that names a workload, run:

```sh
make build
bin/heptad-harness run workloads/NAME.json --heptad-binary bin/heptad --replica-cores 3 --read-back-sample 20000 --report report.json
```

| # | Target | Measured | Result | Workload or command |
|---|---|---|---|---|
| T1 | Under mixed faults, >= 99.9% on time, no errors; longest stall <= 50 ms for reads, <= 150 ms for writes | 99.85, 99.89, 99.83%; no errors; 24, 6, 8 ms and 124, 126, 118 ms | Missed narrowly | `rivenmoor-faults` |
| T2 | Read p99 <= 1/5 of etcd's | 18, 18, 20 ms; etcd 55, 64, 56 | Missed | `make bench`, here with 400,000 keys and 20,000 sessions for 20 s |
| T3 | Write p99 <= 1/2 of etcd's | 37, 35, 33 ms; etcd 37, 46, 40 | Missed | The same |
| T4 | Capacity within limits at 10 reads per write >= 2 times etcd's saturation | Saturation 93,000 (a third of the cores stolen), 168,000, 195,000 op/s; etcd 68,000, 75,000, 79,000. Capacity within limits was not measured | Not shown | `make bench-saturation` |
| T5 | Write-only capacity >= 2 times etcd's | Saturation 56,000, 68,000, 69,000 op/s; etcd 35,000, 40,000, 38,000 | Missed | The same |
| T7 | With two replicas down, <= 1.5 cores and 3 GiB | 2.24 cores, 1.9 GiB; 96.8% on time | Missed | `two-down` |
| T8 | Rotation: no handshake, error or late request; revocation <= 100 ms | 3 late requests of 660,000; revocation in 8 and 12 ms | Missed narrowly | `rotation` |
| T9 | Two bad primaries <= 2 s; reconnect <= 5 s; restart of all <= 10 s; wiped replica <= 10 s | 2.5 s; 1.2 s; 4.8 s; 9.8 s | The first is missed | `recovery` |
| T12 | One core per replica: in a surge, >= 90% of saturation within 500 ms; on time 2 s after it | 8 of 10 cases pass. From 1,000 hosts, writes reach 78 to 79% in the plain and the hot-key surge | Missed | `make bench-overload` |
| T13 | Beside a flood: no error, get p99 <= 25 ms, put p99 <= 100 ms, revocation <= 1 s | 25 of 26 cases pass; no errors; revocation within 0.12 s. Get p99 is 28 to 42 ms beside lists that bypass the client library | Missed | `make bench-isolation` |
| | On time within 2 s after five times the writes, and after 40,000 sessions reconnect at three times the reads | 100% in both | Met | `make bench-fleet` |
| | Rewrite 2,000,000 keys in 60 s while reads stay 99.9% on time | 1,245,000 keys; 99.87% | Missed | `make bench-rewrite` |

T4, T5, T12 and T13 were measured with direct connections, and not repeated at that size through gateways. On 4 shared cores, gateways cost a replica about 40% more CPU time per operation at
saturation with 10 reads per write. With four replicas on one core, a surge from 16 hosts has over 90% of saturation answered within 500 ms, and one from 250 hosts only 45 to 62% of the reads.
Neither is 99% on time 2 s later. Revoking a workload that floods control messages took 1.3 to 2.6 s there.

Gateways also add latency on loopback. In three alternating runs of `rivenmoor` on an idle machine (33,000 op/s, 400,000 keys, 20,000 sessions, 20 s, 3 cores per replica), neither build had an error:

| Build | Read p99, ms | Write p99, ms | Late requests of 660,000 | Cores per replica |
|---|---|---|---|---|
| fa0a1e48, direct connections | 13, 10, 10 | 24, 20, 20 | 0, 0, 0 | 2.2 |
| 9bebe0e0, embedded gateways | 34, 26, 29 | 50, 33, 40 | 374, 39, 30 | 2.6 |

etcd 3.7.4 has seven members on the same cores, with syncs, mutual TLS and linearizable reads. Saturation is a closed loop from 16 hosts on 200,000 keys.
[On a quieter host](../performance/0064-final-figures.md) etcd reached 133,000 and 59,000 op/s and a quarter of these tails, so the ratios above favour Heptad.
T12 and `bench-fleet` are from before hosts [tolerated frames of up to 500 ms](../overload/0476-steady-load-below-half-a-second.md). T6 and T11 have been measured only on v0.1.0.

## New hosts

```sh
go test ./internal/testing/endtoend/gateways -run '^$' -bench Burst -benchtime 1x -timeout 30m
go test ./internal/testing/endtoend/gateways -run '^$' -bench FleetWatches -benchtime 1x -hosts 1000
go test ./internal/testing/endtoend/gateways -run '^$' -bench LonePage -benchtime 200x
```

The bursts have 10,000 hosts, each of which reads a secret. These are single runs, with all servers and hosts on 6 cores of a machine with a load average of 100 to 350 (30 to 75 for watched changes).

| # | Target | Measured | Result |
|---|---|---|---|
| T17 | A host costs a replica no descriptor and <= 4 KiB | No descriptor and 5.9 kB of live heap while idle; 18 kB at its gateway | Missed |
| T18 | A change reaches 10,000 hosts in 250 ms | 1,000 hosts have the value in 0.4 to 0.5 s with `WatchSecret`, and 0.6 to 0.8 s with `Watch` and `Get` | Missed |
| T18 | 1,000,000 idle watches cost a replica <= 0.05 cores | 200,000 on 2,000 otherwise silent hosts cost 0.04 cores | Not measured at that size |
| T19 | Logins at once all succeed, at >= 90% of the paced rate | All, at 180 and 197 a second in two runs; paced, 140 | Met |
| T19 | The same for hosts with certificates | All, at 104 and 172 a second in two runs; paced, 99 with less CPU time | All succeed; the ratio is not established |
| T19 | The same for data key fetches | Paced: all, at 1,457 a second. At once: 6,585 within 2 minutes | [Missed](../../docs/known-issues.md) |
| T21 | A page of 500 names takes <= 2 lone gets | 1.0 to 1.6, on all cores | Met |

## Known limits

- **A correct primary is sometimes replaced under load.**
- **Replicas need spare CPU.** A host that took a quarter of the cores has lowered T1 to 80% on time.
- **Disk use is about three times the stored values**, including 2 GiB of audit logs.
- **With 1,000 hosts, frames stay small** until the replicas are saturated, so a read costs over ten times what it does with 16.
- **With 1,000 hosts, reads take about twice as long as in v0.1.0**, and a lone request on loopback up to 40% longer.
- **A get that waits for the disk** delays the replica's other reads, so give it memory for its values.

## Single operations

Except for the logins, these are figures of v0.1.0. Seven replicas on loopback, on a 32-core AMD EPYC that had other load. Medians in milliseconds: of 20 runs, and of 3 for lists and
whole prefixes. Each CLI run is a new process; the slowest of 20 such gets of 64 bytes took 48 ms.

```sh
go test ./internal/testing/endtoend -run '^$' -bench Lifecycle -benchtime 20x
go test ./internal/testing/endtoend -run '^$' -bench 'List$|Bulk' -benchtime 3x
```

| Operation | Input | Go client | CLI | Agent |
|---|---|---|---|---|
| get | 64 B / 1 MiB | 0.69 / 5.9 | 30 / 35 | 1.6 / 7.6 |
| put | 64 B / 1 MiB | 6.1 / 19 | 35 / 50 | 7.2 / 28 |
| rollback | 64 B / 1 MiB | 5.7 / 27 | | |
| metadata | 64 B / 1 MiB | 0.79 / 0.79 | 23 / 25 | 1.5 / 1.7 |
| delete | 64 B / 1 MiB | 3.6 / 4.2 | 25 / 29 | 5.2 / 6.0 |
| transaction | 2 / 256 keys | 5.6 / 7.1 | 33 / 34 | |
| multi-key get | 2 / 256 keys | 0.57 / 1.3 | 26 / 26 | |
| put until an idle watcher has it (mean) | | 5.4 | | |
| recursive list | 1,000 / 1,000,000 names | 22 / 1,746 | 22 / 2,236 | 6.4 / 2,358 |
| one-level list | 1,000 prefixes of 1,000,000 keys | 28 | 25 | 15 |

The short lists are read directly after the million keys were written, and vary between 6 and 81 ms.

| Command | 10 keys | 10,000 keys | 100,000 keys | 32 values of 1 MiB |
|---|---|---|---|---|
| `kv import` | 31 | 141 | 1,431 | 639 |
| `kv export` | 26 | 96 | 607 | 556 |
| `sync --once` into an empty directory | 47 | 2,297 | | 409 |
| `exec -- true` | 33 | 114 | | |

5,000 new workloads log in with a JWT at one issuer on two cores, and read a secret. The figures lack each login's check of the issuer at the replicas (R10). Run `go test ./internal/testing/endtoend/login -run '^$' -bench FleetLogin -benchtime 1x -issuer-cpus 18,19`.

| Workloads per host | Seconds | Issuer's CPU seconds |
|---|---|---|
| 40 | 1.9 | 3.2 |
| 1 | 5.6 | 7.6 |

## Against other stores

`make bench-vault BENCH_REPEATS=3` with v0.1.0, on 30 cores of an AMD EPYC: seven servers of 3 cores each, 10,000 keys, 128 outstanding reads. The
targets alternate.

| Target | Reads/s in three runs | p50 (ms) | p99 (ms) |
|---|---|---|---|
| One `heptad agent`, on the generator's 9 cores | 44,420; 40,260; 39,078 | 2.6-3.0 | 7.8-9.0 |
| Vault 2.0.1 | 5,679; 5,587; 6,533 | 8.3-11 | 225-252 |

The ratio of the medians is 7.1, and that of the closest pair 6.0. Only Vault's active node serves reads, and it uses all of its 3 cores.
The agent uses 4.3 cores and each replica 0.7, so a read takes about 0.21 ms of CPU in Heptad and 0.52 ms in Vault.
