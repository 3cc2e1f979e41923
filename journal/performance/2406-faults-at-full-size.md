# The faults of `consortium` at full size

## Question

The whole run may have 1.8 s of late requests, and it has thirteen faults. None has been applied to the new request path with 10,000 hosts. Which of them lose how much, and in which stage does a write lose its time under load?
The fleet's reaction to a fault grows with the number of hosts, so one machine cannot answer that. The cluster is that of [2403](2403-independent-requests-at-full-size.md), plus machines at site B for the hosts and gateways that replace site A's.

## Run 1: spoiled by two mistakes of mine, and still useful

37 machines with 220 cores, of which the hypervisor withheld 21 on average, and up to 77% of one machine. The build was 7ebb1af9 with `-tags exchange`. The run had every fault in 510 s, at half the load, without the million watches and the workloads' revocations.
The checker found no violation in 14 million operations. The shares say little, because:

- I applied the sites' round trips a few seconds after the servers had started. Every replica kept 2 ms as its shortest round trip. The primary then proposed 250 blocks a second instead of 50, and two primaries were replaced during the set-up.
  Site D's replica fell behind while the keys were loaded, and served only from second 417.
- The primary was therefore at site B, which the harness suspended, while I cut off site A from outside. So four replicas were gone for 90 s, and nothing was answered. 2 s after their return, the hosts that had not moved were served again.
  Site B's hosts never recovered. They had moved to one machine with four cores, which was saturated.

| Fault | Result, for the five companies that had not moved |
|---|---|
| The primary's syncs take 100 ms | Replaced within 0.3 s; 3 to 8% of the writes of those 5 s were late |
| It equivocates | Replaced within 0.6 s; 11 to 24% of the writes of those 5 s were late |
| **It delays its proposals by 150 ms** | **Replaced after 13.5 s, in which 70 to 100% of the writes were late** |
| Its key is revoked, at 10,000 writes a second | Two epochs in 154 ms; 1 to 6% of the writes of those 5 s were late |

Both weaknesses of the product that this showed are fixed in [2408](../consensus/2408-a-slow-primary-caused-its-own-excuse.md).

## Run 2: the full load

The same question at the full load, with the watches and revocations, after the changes to bindings, sources, data keys and the start of watches. `steady` and `read_burst` are whole, and the later phases are shortened to 490 s.
The build was 82ad369e with `-tags exchange`, plus an unfinished state of what became 15c58c0f to 4b9f8543. It ran once, on 37 machines with 240 cores, of which the hypervisor withheld 28 to 38 in each phase.
No company's link had a rate limit but the tunnel's. The set-up took 376 s. Site A's hosts moved within 40 s, where `consortium` allows 120.

**The worst share was 9.3%, and `steady` is no better than in [2403](2403-independent-requests-at-full-size.md):** 66% of its reads were on time, against 69%, and its worst share was 13.8%, against 7.8%.
The checker found no wrong answer or lost write in 42.6 million operations. The report has one violation: the second `rotate_all` could not read an epoch record for the replica that was still catching up, so that fault counts as failed.

| Phase | Seconds | Reads on time, all / worst company, % | Reads failed, % | Worst share | Read p50, ms | Write p50 | Replicas' cores, mean |
|---|---|---|---|---|---|---|---|
| `steady` | 180 | 66 / 52 | 5 | 13.8 | 112 | 420 | 4.0 |
| `read_burst` | 30 | 47 / 29 | 18 | 21.9 | 159 | 318 | 4.3 |
| `login_burst` | 30 | 55 / 31 | 14 | 20.9 | 135 | 333 | 4.4 |
| `site_loss` | 150 | 36 / 15 | 35 | 4.3 | 264 | 785 | 3.3, with two suspended for 90 s |
| `gray_failures` | 150 | 51 / 28 | 19 | 6.1 | 147 | 446 | 3.8, with one down for 125 s |
| `byzantine` | 110 | 38 / 27 | 24 | 1.4 | 208 | 467 | 4.4 |
| `mass_rotation` | 50 | 28 / 19 | 39 | 0 | 400 | 1,666 | 4.8 |

### Where the time goes in `steady`

| | Limit | Measured |
|---|---|---|
| A replica; all gateways; all hosts with their generators, cores | 0.75; 2 to 3; 2 to 3 | 4.0; 9.7; 33 |
| A replica's reads per second | 95,000 | 100,000 to 150,000 |
| Its machine's 8 cores: user / kernel, with 0.8 for the tunnel / idle / stolen | | 2.6 to 3.9 / 1.7 to 2.3 / 1.0 to 2.1 / 0.6 to 2.1 |
| One replica's 3.9 cores: small reads / sending / receiving / the loops' other work | | 1.21 / 0.42 / 0.24 / 0.65 |
| Admitting writes / proofs of sessions / execution and checkpoints / the rest | | 0.24 / 0.16 / 0.26 / 0.74 |
| Of the reads: the key's record / authorization / `preadv2` | | 0.38 / 0.27 / 0.16 |
| A block's oldest write at the primary in seconds 115 to 150: proposal / votes / execution, ms | 19 / 39 / 1 | 18 / 72 to 109 / 3 to 12 |

**The replicas' machines are full, so every event is an overload, and the faults' own costs cannot be told apart.** The largest company's gateway refused 700 to 5,600 requests a second throughout.
The last ones were that company's hosts: it has 40% of the load on few links, and its replica's machine lost a fifth of its cores. One gateway's machine lost 30 to 60% for nearly the whole run.

### What it showed

1. **The largest company's writes waited up to 7 s at the primary for the first 100 s,** and its queue refused more. A workload's first write carries its certificates, which about triples its cost, and a company had a quarter of the pipeline.
   Its light writes now also get all that fills the round trip. That cause is inferred from the stages and a calculation, and the change has only a unit test.
2. **A revocation is still the largest regular event.** The first issuer's unwraps rise from 200 to 2,400 a second, and the share on time falls by a quarter to a half for 20 s. So does a rotation, which now takes 21 s.
3. **Failed reads of watches are repeated in bulk:** 38.7 million timed out, against 9.8 million gets.
4. **Site A's two replicas were healthy 74 s after their return,** and no write was on time for 50 s of that. Site D's was not healthy in the 180 s after its restart. T16 allows 30 s.
5. There were seven view changes, and only four faults called for one. The slow disk and the slow Byzantine primary were replaced after 0.7 s and 12 s. The likely cause is that saturated backups allow the long deadline ([2408](../consensus/2408-a-slow-primary-caused-its-own-excuse.md)).

**Steal depends on the load's shape.** With half of each machine's cores spinning before the run, no machine lost over 9%. From second 332 to 352, I ran a spinner of the lowest priority on every core: the replicas' steal went from 3 to 34% to 7 or 8%.
So much of it is probably the time to wake an idle virtual core. I did not keep the spinners, which take processor time from the machines' other users. They overlapped site A's return, and may have slowed its start.

### What to do next

The replica's CPU time comes first: nothing else can be judged until its machine has room.

1. Halve it. It evaluates a read in 9 µs and spends as much again on the row. Candidates: a stored digest, so that only the source reads a record; an authorization that is cached per session and scope; fewer and fuller turns; links that move between loops.
2. Send it less: a backoff for the failed reads of watches, the commitment in the answer, one request for a login's issuer check, and D3.
3. Catch-up beside the full load.
4. Repeat the faults at a load that the cluster carries.
