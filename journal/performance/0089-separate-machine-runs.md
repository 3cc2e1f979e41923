# The speed work on separate machines

## Problem

Loopback hides the cost of packets, and lets no replica fall behind for lack of CPU. The faster read and write paths had run only there.

**13 replicas hold the `rivenmoor` rate, and 31 pass `smoke`. Seven machines of 4 cores hold that rate with no headroom: a 31-minute run
had view changes without a fault, and then collapsed.** The collapse now ends by itself; the long run was not repeated.

## Set-up

Virtual machines: 4 cores per replica, and eight generators of 5 to 8 cores, which used under 2 cores each. The network is a tunnel that runs on the
machines' own cores, with a round trip of 2 to 3 ms when idle. Processors differ in speed by up to a factor of two, and the host withheld
0.1 to 0.6 cores of a replica's machine, at times more. So the latencies compare systems, and are no benchmark of the product.

Every figure is one run. Latencies are p50 / p99 in ms, over all generators (`heptad-harness merge`). The merged histories of Heptad had no violation;
see the last section for one false alarm.

## The normal load

33,000 op/s from 1,000 hosts, with no failed request. The first four rows ran on the same machines, and neither Heptad run there had a view change.

| System | Keys | Reads | Writes | Server cores | Resident GB |
|---|---|---|---|---|---|
| Heptad, `rivenmoor`, 7eb973c | 2,000,000 | 36 / 240 | 106 / 294 | 1.4-1.6 | 2.0-2.4 |
| Heptad, `rivenmoor`, with all changes below | 2,000,000 | 43 / 323 | 121 / 358 | 1.4-1.8 | 2.0-2.4 |
| etcd, `rivenmoor`; the check of its history was not completed | 2,000,000 | 32 / 495 | 23 / 383 | 1.3-1.6 | 3.7-3.9 |
| Floor, five servers per request | | 10 / 35 | | | |
| Heptad with 8 cores per replica, on the same generators | 200,000 | 20 / 73 | 61 / 155 | 1.8-2.3 | 1.8-2.1 |
| Heptad, 4371d2a, on other machines | 200,000 | 34 / 137 | 104 / 216 | 1.5-1.7 | 1.0-1.2 |
| etcd, on those | 200,000 | 46 / 203 | 32 / 144 | 1.3-1.4 | 1.9-2.3 |
| Floor, one server per request, on those | | 2.3 / 11 | | 0.4 | |

The start of this work needed 3.2 to 4.2 cores of 8 ([16](0016-full-size-runs.md)). etcd's writes are three to five times faster at the median: they
take fewer message delays, and no read precedes them. Its generators have one connection per member, where Heptad's have 125.

**The limit is the machine's CPU, of which the tunnel takes a third.** Measured from outside, the busiest machines were at 99% to 100%.
Inside, the replica had 1.5 to 1.8 cores, and the tunnel with the kernel's workers about 1.3. A refused TCP connection took 4 to 6 ms at the median and 20 to 30 at p99.
A relayed read crosses the network four times and a write nine times. The replica's profile is flat: system calls 18%, answering relayed
reads 17%, admitting writes 15%.

| Attempt to send fewer packets, or to cross the network less often | Reads at 33,000 op/s | Writes | Kept |
|---|---|---|---|
| Direct reads ("Let a run use direct reads"); at 8,000 op/s they lowered the median from 8.8 to 5.2 | 22 / 76 to 24 / 97 | 64 / 118 to 94 / 189 | As an option |
| "Let a relay's batch wait for a third of its round"; 18% fewer packets | 26 / 96 to 29 / 96 | 74 / 141 to 83 / 133 | No: "Return to a relay batch delay of 1 ms" |

## More replicas

3,300 op/s from 100 hosts with 20,000 keys, on machines of 3 cores (f1c2187).

| Replicas | Reads | Writes | Replica cores | Generator CPU per request | Bytes per request at a generator |
|---|---|---|---|---|---|
| 4 | 5.6 / 13 | 17 / 28 | 0.7-0.8 | 216 µs | 1,684 |
| 7 | 6.1 / 18 | 20 / 35 | 0.7-0.8 | 248 µs | 2,419 |
| 13 | 8.3 / 21 | 31 / 49 | 0.8 | 262 µs | 3,896 |
| 31 | 22 / 85 | 83 / 122 | 0.8-0.9 | 373 µs | 8,559 |

The bytes grow linearly with n. A block costs each replica about 2q signature checks, 32% of its CPU time with 31 replicas, but the primary
proposes fewer blocks as latency grows. So CPU use stays flat, and latency takes the growth. Nothing was changed for it.

- **13 replicas at 33,000 op/s**, 60 s with a rotation of all keys, 200,000 keys, 4 cores: no failed request of 1,980,322; reads 57 / 438, writes 154 / 716;
  1.3 to 1.7 cores; two view changes.
- **31 replicas on one machine**, unpinned (`workloads/scale-31-replicas.json`, b3d1660): no failed request and no violation; reads 13 / 89, writes 82 / 712.

## Mixed faults

`workloads/separate-machines-faults.json`. Every fault had an effect. T1 is far out of reach on these machines, where even the normal load is late.

| Version | Failed requests | On time | Reads | Writes | Longest stall of reads / writes |
|---|---|---|---|---|---|
| 71d4641 | 0 | 76% | 49 / 497 | 149 / 812 | 8 / 621 ms |
| With the limit below | 99,113 refusals and 7 timeouts, 2.5% | 69% | 53 / failed | 160 / failed | 35 / 938 ms |

In the second run, the rotation during the two faulty members raised the median read to 2 s. The clients shed reads for about ten seconds, and
latency was normal 4 s after the faults ended. Whether it would have recovered without refusals is unknown. Two primaries in a row were killed in that run.

## Slow disks

A cap on I/O operations, for 15 to 20 s.

| Disks | op/s | Reads | Writes | Longest write stall | Effect |
|---|---|---|---|---|---|
| The primary's, 20 a second | 16,500 | 18 / 52 | 58 / 190 | 176 ms | It is replaced after about a second |
| A backup's, 20 | 16,500 | 15 / 53 | 54 / 106 | 13 ms | None; without a cap, 13 / 47 and 40 / 81 |
| A backup's, 20, twice (226723c) | 33,000 | 27 / 216; 32 / 602 | 86 / 154; 87 / 176 | 26 ms | Reads waited for the lagging member, which was then fixed |
| A backup's, 20, twice, after that fix | 33,000 | 76 / 1,971; 45 / 259 | 211 / 1,248; 115 / 237 | 120 ms | No failed request. The six others have no headroom |
| All, 200 (226723c) | 33,000 | 27 / 157 | 174 / 315 | 98 ms | No failed request and no view change |
| All, 100, until the run ended | 33,000 | 54 / 972 for 20 s | 548 / 1,253 for 20 s | 5.2 s | After 23 s the replicas fell behind, and 5,740 reads timed out. No write failed |

## 31 minutes without a fault

The `rivenmoor` load at 7eb973c with the 15-minute rotation. The goal was no view change, and **it was missed**.

| Period | Requests | View changes | Resident size | Disk | File descriptors |
|---|---|---|---|---|---|
| 0 to 900 s | None failed; reads about 38 / 150, writes 110 / 200; the rotation is not visible | 15 | 2.0 to 2.6 GB | Grew by 3.4 GB in 500 s, then by 0.4 GB | 1,150 to 1,187 |
| 920 s to the end | Half timed out, and no write was answered | 28 | Up to 4.0 GB | Flat | Flat |

The 50,072,396 checked operations had no violation. Of the first period's 73 suspicions, 57 were V5's: a primary whose machine is saturated does
propose late. That explanation was not tested on larger machines. At half the rate, a run of 90 s had no view change but the slow disk's.

No trigger of the collapse was found; latency rose over ten seconds. Retries then sustained it. A read that times out asks every member, again
and again for 10 s, so packets rose by 70%, and the replicas refused 240 million reads. Client connections took 66% of a replica's CPU time, and execution
fell behind, which made more reads differ. Each host had too few reads in progress for its [concurrency limit](../request-path/0078-read-faults-and-overload.md).

A burst of 75,000 op/s for 8 s, followed by 40 s at 30,000, reproduces it.

| Version | Answered in the last 20 s | Longest write stall | Recovery after the burst |
|---|---|---|---|
| Before | 37%, none on time | 41 s, until the end | None |
| "Shed reads while the cluster takes seconds for them" | All, 98% on time | 7.2 s | 17 s |

The limit starts only after three seconds of slow completions, so that the backlog of an outage does not trigger it, and the reads that are already in progress
keep retrying until their deadline. That is why recovery is slow. During the burst, goodput fell from 56,000 to 37,000 op/s. A budget for retries would avoid the refusals, and was not tried.

## Failures and wrong guesses

- **Loading the keys deposes honest primaries.** Eight generators kept 256 large transactions outstanding, and 2,000,000 keys took 80 s and 20 to 24
  view changes, mostly V4 timeouts. etcd's requests timed out under the same load. The generators now share 32, as on one machine. Two later loads had about seven view
  changes and none; the cause was not found.
- **A false alarm.** One check reported `stale_read` for reads that were all from one generator. After 43 minutes the generators' clocks were up to 123 ms
  apart, measured over UDP, and `--clock-error` was 100 ms. With 130 ms the same histories pass. Later checks, and the long run's, used 150 ms.
- The check of 50 million operations ran out of 32 GB of memory. With `GOGC=10` it passed.
- Counters included the set-up of slower generators. They now start 3 s before the start time.
- Two runs missed their start time by up to 2 s, and were discarded.
