# Figures for the release with gateways

Each series ran on a new, otherwise idle 32-core virtual machine (AMD EPYC). Builds alternate, the older first. No run was discarded. *Steal* is in cores; latencies are p50 / p99 in ms.
*Short* means 400,000 keys and 20,000 sessions for 20 s. "a313561f" was measured just before its last rebase.

## Against the first working version

Short `rivenmoor`, with a rotation after 10 s. No run had a violation.

| Commit | On time, % | Reads | Writes | Errors | Replica cores | Steal |
|---|---|---|---|---|---|---|
| 8a5cf40 | 1.9 | 6,409 / failed | 6,558 / failed | 250,752 | 2.27 | 1.5 |
| 1a16d49c | 98.22 | 5.3 / 139 | 31 / 117 | 0 | 2.61 | 2.0 |
| 8a5cf40 | 74.1 | 39 / 1,717 | 106 / 1,781 | 0 | 2.67 | 0 |
| 1a16d49c | 99.91 | 2.3 / 36 | 12 / 50 | 0 | 2.62 | 0.1 |
| 8a5cf40 | 52.6 | 84 / 5,947 | 196 / 6,008 | 0 | 2.71 | 0.1 |
| 1a16d49c | 99.92 | 2.3 / 37 | 12 / 71 | 0 | 2.60 | 0.1 |

A lone get of 64 bytes took 0.83, 0.79, 0.80 ms at 8a5cf40 and 0.73, 0.64, 0.76 at 1a16d49c; a put 6.2, 5.5, 5.9 and 5.2, 4.3, 5.2; a put of 1 MiB 24, 26, 26 and 33, 31, 34.

## Saturation from 16 hosts

Thousands of op/s, and a server's CPU µs per operation. Steal was at most 0.4.

| | c46f172 | 34d483b6 | etcd |
|---|---|---|---|
| 10 reads per write | 182, 202, 194; 13 to 14 | 168, 181, 176; 15 to 16 | 71, 95, 116; 20 to 28 |
| Writes of 64 bytes | 77, 82, 79; 30 to 31 | 71, 70, 69; 35 to 37 | 48, 45, 48; 47 to 50 |

So saturation on loopback is about a tenth below c46f172's. etcd's mixed rate varied by 60% without steal, so its best run gives the safest ratio, 1.5.

## The normal rate, two replicas down, and 2,000 hosts

No run had an error or a violation. Steal was under 0.1, except in c46f172's `rivenmoor`: 4.6, 0.8 and 0.2.

| | c46f172 | bfed7c87 | etcd |
|---|---|---|---|
| Short `rivenmoor`, reads | 6.5 / 30, 3.1 / 24, 2.8 / 11 | 4.2 / 40, 4.2 / 28, 4.2 / 28 | 7.7 / 23, 8.4 / 23, 7.1 / 16 |
| Its writes | 23 / 57, 10 / 40, 9.5 / 24 | 15 / 43, 15 / 45, 15 / 49 | 5.4 / 17, 5.9 / 17, 5.1 / 11 |
| Its late requests | 3, 67, 0 | 108, 9, 31 | 0, 13, 0 |
| Its cores: a server; all hosts | 2.2; 6.3 to 6.7 | 2.4; 8.7 to 8.8 | 2.1; 5.5 to 5.6 |
| Short `two-down`, on time, % | 99.979, 99.996, 99.985 | 99.00, 99.43, 99.36 | |
| Its read p99 | 41, 27, 41 | 98, 68, 73 | |
| Its cores per replica | 2.16, 2.09, 2.18 | 2.27, 2.24, 2.29 | |
| Saturation from 2,000 hosts, 1,000 op/s | 77, 84, 84 | 64, 62, 66 | 68, 67, 69 |

In `two-down`, the killed replicas take their gateways with them, and the run has about 1,300 handshakes. Whether the late requests end after that move was not examined.

Single runs at bfed7c87, without steal:

- `rotation`: 99.976% on time, reads 4.3 / 39, writes 15 / 45, 15 handshakes. 138 of the 156 late requests precede the first rotation.
- A surge from 1,000 hosts, reads and writes: saturation 24,838 op/s; 0.81 and 1.15 of it within 500 ms; 97.6 and 99.4% on time afterwards. From 16 hosts: 59,268; 1.11 and 1.26; 99.9 and 96.3%.

## Mixed faults

`rivenmoor-faults` with all its 120 s and faults, but 400,000 keys and 20,000 sessions to shorten the set-up. No run had a violation, and each had four view changes.

| Commit | On time, % | Reads | Writes | Longest stalls, ms | Hosts' cores | Generator lag p99 | Steal |
|---|---|---|---|---|---|---|---|
| c46f172 | 99.70 | 5.0 / 53 | 15 / 64 | 41, 116 | 6.2 | 5 | 0.4 |
| 4dd9f73e | 97.23 | 5.2 / 173 | 20 / 188 | 95, 117 | 8.9 | 15 | 0 |
| c46f172 | 99.97 | 3.3 / 16 | 11 / 31 | 8, 118 | 5.8 | 0.7 | 0 |
| 4dd9f73e | 97.24 | 4.9 / 717 | 19 / 805 | 177, 182 | 8.8 | 231 | 0 |
| c46f172 | 99.90; 2 refusals | 3.7 / 31 | 12 / 41 | 8, 118 | 6.0 | 1 | 0 |
| 4dd9f73e | 99.00 | 5.3 / 97 | 20 / 112 | 29, 132 | 8.9 | 8 | 0.1 |

**This is a regression.** The worst seconds of each run of 4dd9f73e are the last ones of the eclipse, 112 to 115, with up to 30,000 late reads each. The killed primary costs 2,600 to 3,600 requests, and almost none
at c46f172. In the first run, about a third of the writes stayed late from the slow primary until the eclipse. The hosts have only 2 spare cores, which may contribute. No cause was established.

## Floods

At 4dd9f73e, with at most 0.3 stolen cores and no error. Get p99 / put p99 / revocation in ms. The other 12 cases were not run.

- A company: transactions 9 / 42 / 379, large puts 14 / **535** / 836, small puts 12 / 43 / 514, lists 9 / 24 / 335, large reads 7 / 29 / 879, small reads 7 / 20 / 443.
- 128 clients: lists 12 / 28 / 60.
- Without the library: reads 8 / 26 / 24, marked reads 18 / 35 / 23, lists 10 / 31 / 20, writes 15 / **311** / 58, invalid writes 10 / **139** / 23, control messages 6 / 20 / 37, handshakes 7 / 18 / 26.

## Single operations

The performance page has the medians. These are the slowest of the three runs, in ms, with c46f172's in parentheses. Steal was at most 0.4.

| Operation | Go client, CLI, agent |
|---|---|
| get, 64 B; 1 MiB | 0.63 (0.69), 30 (29), 1.1 (1.0); 7.0 (7.3), 39 (39), 8.4 (8.5) |
| put, 64 B; 1 MiB | 4.6 (4.6), 37 (36), 6.3 (6.3); 32 (20), 79 (66), 42 (36) |
| Transaction, 2 keys; 256 keys | 4.6 (4.5), 35 (37); 7.8 (7.1), 41 (43) |
| List of 1,000,000 names | 1,734 (3,127), 2,162 (3,319), 1,802 (3,030) |

| Command | The inputs of the performance page, in its order |
|---|---|
| `kv import` | 45 (33), 199 (167), 1,387 (1,110), 1,447 (828) |
| `kv export` | 43 (38), 156 (153), 1,132 (1,045), 737 (670) |
| `backup create` | 99 (88), 2,320 (1,654), 665 (430) |
| `restore apply` | 114 (109), 355 (263), 239 (215) |

So the medians of the gets are within or near c46f172's range, and those of large puts and imports are not.

## Single runs

| Commit | Run | Result | Steal |
|---|---|---|---|
| e5177182 | `rotation` | 99.60% on time; reads 3.6 / 68, writes 19 / 98; 976 handshakes; revocations in 27 and 18 ms. Replicas used 2.67 of 3 cores, and the hosts 9.3 of 11 | 0.1 |
| e5177182 | `heal` | On time 1.3 s after a quorum returned, and 0.9 s after a minority did | 0.1 |
| e5177182 with [1232](1232-large-values-through-a-gateway.md) | `recovery` | Two paused primaries 0.9 s; reconnect 1.7 s; restart of all 8.2 s; wiped replica 17.8 s; 461 refusals | 0.1 |
| The same | `rivenmoor` for 20 s, with `POSIX_FADV_DONTNEED` on all value files every 0.1 s | No refusal; 77.1% on time; reads 36 / 443. State 1,847 MiB, WAL 131, audit 190, for 1,291 MiB of names and values, computed from the workload | 0.7 |
| e5177182 | `LonePage` | Page / get in µs: 2,080 / 926, 2,162 / 1,060, 2,029 / 1,092 before a checkpoint; 1,591 / 1,046, 1,606 / 931, 1,532 / 928 after | 0 |
| a313561f | `LoginBurst` | 883 hosts/s paced, 688 at once; 5.4 and 5.5 kB per host at a replica | 0 |
| a313561f | `DataKeyBurst` | 8,915 hosts/s paced, 1,723 at once; a replica's CPU time per host rose from 68 to 750 µs | 0 |
| 1a16d49c | `FleetWatches`; `LoginBurst/paced -hosts 40000` | Stopped without a result after 200 and 150 s | 0.7; 0.1 |
| 1a16d49c | `AuditFollow` | 30,002 reads/s, each printed once, with a lag of 1.7 s | 0 |
| 34d483b6 | `FleetWatches -watches 1` | Last of 10,000 hosts, in s: `Watch` 7.13, 0.72, 0.73, 0.54, 0.60, 0.73, 0.97; `WatchSecret` 0.75, 0.78, 1.08, 0.84, 0.54, 0.54, 0.44. Idle: 0.21 cores per replica | 0.1 |
| 34d483b6 | `FleetWatches -idle-only` | 1,000,000 watches: 0.58 cores per replica, and 0.07 without them | 0 |

## Surges and floods before the last speed work

At a313561f, without steal. Pairs are reads and writes. No view changed.

| Surge | Saturation, op/s | Within 500 ms / saturation | On time afterwards, % |
|---|---|---|---|
| 1,000 hosts | 15,664 | 0.55, 1.02 | 78.9, 86.6 |
| 1,000 hosts, hot key | 16,697 | 0.62, 0.92 | 84.4, 94.4 |
| 16 hosts | 53,423 | 1.19, 1.40 | 97.3, 92.9 |

Floods at that commit caused no error. Get p99 / put p99 / revocation in ms, with the steal in parentheses:

- A company: transactions 28 / 138 / 670 (6.7), large puts 40 / 950 / 1,895 (7.1), small puts 22 / 93 / 723 (5.8), lists 21 / 69 / 582 (4.5), large reads 16 / 48 / 1,148 (3.4), small reads 11 / 39 / 487 (1.9).
- 128 clients: lists 27 / 79 / 76 (5.7).
- Without the library: reads 18 / 46 / 24 (1.8), marked reads 29 / 63 / 28 (1.7), lists 26 / 77 / 48 (2.2), writes 15 / 405 / 36 (2.1), invalid writes 16 / 88 / 38 (1.8), control messages 52 / 109 / 29 (1.1), handshakes 9 / 24 / 49 (0.6).
