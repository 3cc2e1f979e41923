# Independent requests at full size

## Question

Does the new request path carry the steady load of `consortium` (10,000 hosts, 1,000,000 watches, 73,000 op/s on four sites), where v0.5.0 collapses, and what is its first limit?
One machine cannot answer that: a twentieth of the fleet already fills it while it also builds and tests. The smallest cluster that can has the layout of the baseline
([2400](2400-baseline-at-full-size.md)): a machine per replica, per busy gateway, and eleven for generators.

## Answer

**It carries that load and recovers from an overload, but is far from 99.9% on time.** With 73,000 op/s, watches and logins, 91.8% of reads were on time (v0.5.0: 2.1%), and the worst share was 58.9% (0.035%).
That was a run which raised the load in steps. When the whole load and all watches start at once, as `consortium` has it, the steady phase has 69.2% of reads and a worst share of 7.8%.
The first limit is the replicas' CPU time, which is still five times the limit of 2400. The checker found no violation in 41.6 million operations.

## Method

All three runs used the same 29 virtual machines with 188 cores, the consortium's round trips, 0.1% loss, and `-tags exchange`. Each company had four gateways and two issuers, and no link had a rate limit but the tunnel's.
Each figure is from one run. The hypervisor withheld 25 to 35 cores throughout, against 13 to 24 in the baseline, and up to 5 of one replica's 8. So the comparison with 2400 is not like for like.
The set-up took 309 to 311 s. The report's packets and bytes add up a tunnel and the devices below it, so the network figures here are from one device.

## Run 1: `steady` with two loops per replica (about 85f7b837). It collapsed

Between 7.5% (org1) and 72% of a company's reads were on time, and 42% of all failed. The worst share was 2.3%. One gateway's machine lost up to 68% of its time to steal.
Both loops of each replica were saturated at 31,000 reads a second, while the machine had idle cores: I had sized them from a benchmark whose reads cost a third of those here. Gateways refused three quarters of the requests, and hosts made 250,000 handshakes.
A replica now has three loops per four cores. The report also listed 14 exits of processes, which I had caused by stopping all programs at once.

## Run 2: the load in steps (0cb8900d)

| Phase, in this order | op/s | Reads on time, all / worst company, % | The same at v0.5.0 | Worst share | Read p50 / p90 / p99, ms | Write | Busiest replica, cores |
|---|---|---|---|---|---|---|---|
| Only reads, writes and the key that all watch | 18,250 | 99.94 / 99.86 | 99.0 / 94.7 | 99.86 | 48 / 73 / 99 | 158 / 220 / 261 | 2.1 |
| | 54,750 | 99.87 / 98.9 | 98.6 / 93.7 | 93.0 | 51 / 78 / 112 | 167 / 232 / 293 | 3.2 |
| | 73,000 | 99.5 / 98.9 | 85.1 / 68.1 | 90.1 | 56 / 85 / 127 | 184 / 252 / 328 | 3.7 |
| 1,000,000 watches start | 9,000 | 96.9 / 95.4 | 59.1 / 37.2 | 51.8 | 56 / 96 / 343; 0.25% fail | 195 / 277 / 424 | 4.1 |
| With watches and logins | 18,250 | 99.7 / 97.5 | 98.6 / 93.9 | 94.5 | 51 / 82 / 123 | 174 / 245 / 305 | 2.9 |
| And a revocation | 36,500 | 98.1 / 92.4 | 85.3 / 23.8 | 88.9 | 54 / 94 / 194 | 172 / 254 / 400 | 3.3 |
| **The target's steady load** | 73,000 | **91.8 / 87.1** | **2.1 / 0.035** | 58.9 | 76 / 138 / 2,018; 0.008% fail | 232 / 330 / 541 | 4.5 |
| Afterward | 18,250 | 99.8 / 98.5 | 79.3 / 70.9 | 96.7 | 49 / 72 / 104 | 163 / 227 / 278 | 2.3 |

The worst share is mostly that of org7's writes: their floor is 126 ms and their median 258 to 291 ms, against a deadline of 300 ms. **So writes need a shorter pipeline, whatever the load.**
Three tenths of the late reads at the target came in its first three seconds, when three replicas' machines lost 1.2 to 3.4 cores each.

### Where the time goes, at 73,000 op/s

| | Limit | Only reads and writes (v0.5.0) | With watches and logins (v0.5.0) |
|---|---|---|---|
| A replica, cores: mean, and busiest | 0.5 and 0.75 | 3.1 and 3.7 (3.6) | 3.8 and 4.5 (4.5) |
| All gateways, cores | 2 to 3 | 6.0 (11) | 8.7 (16) |
| All hosts with their generators, cores | 2 to 3 | 25 (38) | 31 (51) |
| Connections at the first replica | About 20 | 3 (425) | 202 (5,547) |
| A replica's reads / requests per second | 70,000 and 95,000 reads | 100,000 / 77,000 | 125,000 / 93,000 |
| A replica's memory, GiB | 4 | 5.4 | 8.8 at most; 2.1 live in the heap |

A profile of the replica without steal, at the target, with 3.39 cores:

| Part | Cores |
|---|---|
| Evaluating reads, with their statements and audit records. Of that, 0.12 are `preadv2` for values | 0.88 |
| Prefetching for those | 0.28 |
| Other work of the loops on rows: tags, decoding, queues and answers | 0.38 |
| Sending on links, with parity; receiving | 0.32; 0.21 |
| Admitting writes; proofs of sessions; other jobs of workers | 0.20; 0.15; 0.07 |
| Execution and checkpoints; the node's loop | 0.20; 0.11 |
| Encoding the audit log | 0.12 |
| Go's scheduler; the rest | 0.18; 0.29 |

A read thus costs about 16 µs in the loops, where the benchmark with 100,000 keys has 4.6 µs. The prefetch takes half as long as the lookup that it serves, and I have not measured that it pays on these machines.
Every replica now evaluates every read, where v0.5.0 asked five or six of seven.

## Run 3: the first three phases of `consortium`, with their two faults (8d479898)

| Phase | op/s | Reads on time, all / worst company, % | Reads failed, % | Worst share | Read p50 / p90, ms | Write p50 / p90 | Busiest replica, cores |
|---|---|---|---|---|---|---|---|
| `steady`, in which all watches start, all keys rotate and a gateway is killed | 73,000 | 69.2 / 47.5 | 0.5 | 7.8 | 104 / 383 | 286 / 572 | 4.7 |
| `read_burst` | 143,000 | 31.9 / 12.6 | 3.9 | 1.9 | 265 / 5,734 | 310 / 507 | 5.1 |
| `login_burst` | 73,000 | 60.8 / 34.9 | 0.5 | 2.3 | 118 / 1,519 | 296 / 600 | 5.2 |

There was no view change. The replicas answered 156,000 to 217,000 reads a second in the burst, with 0.6 to 2.1 idle cores on their machines.
All three runs precede [2501](../overload/2501-spare-capacity.md), which corrects in the simulator what this burst shows.

## What to do next, by the size of the loss

1. **The rotation of all keys.** Nearly every read was late from second 91 to 95. I have no profile of it. The likely cause is that each replica signs, and each host verifies, a binding per channel.
2. **The start of all watches takes about 50 s.** Gateways refuse over half of the requests. Hosts then dial, with 300 handshakes a second at each replica. By the code, a host fails its standby because its bulk lane has had no decision.
   Its checks are also inconclusive meanwhile, so it reads the changes of all its watches, in a higher class than the repairs that would end that. Members also refused 237,000 reads for unavailable history, for a cause that I have not confirmed.
3. **Cold data keys.** org1's first issuer had 14,000 connections and 2,000 unwraps a second at 120 to 370 ms, both after the start and 70 s after the rotation. The errors include 47,000 reads without their data key.
4. **CPU time per read at a replica,** as in the table. It also decides how much steal a run survives.
5. **The write pipeline,** for org7.
6. **The choice of a source.** Gateways take results from whichever replica is fastest, so one sent up to 880 Mbit/s and its neighbor 140. A company's link has 1 Gbit/s.

## Saturation on one machine

The case `mixed` of the saturation suite (10 reads per write, three cores per replica) ran alternately at v0.5.0 and at 4575c84e, on an otherwise idle machine with 32 cores. No run had a violation.
In the first round, the virtual CPUs waited 333 and 548 s for their host, and in the others at most 28 s. etcd was not run.

| Thousand op/s, in three rounds | 16 hosts | 2,000 hosts |
|---|---|---|
| v0.5.0 | 127, 162, 150 | 52, 48, 53 |
| Default build | 152, 185, 192 | 55, 52, 50 |
| With `-tags exchange` | 87, 150, 166 | 67, 77, 78 |

**The new path gains about half with many hosts, and loses at least a seventh with few,** against the default build of the same commit. I have not profiled the second case, which must be closed before the new path becomes the default.
