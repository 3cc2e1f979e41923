# Why a revocation made requests late

## Problem

In [2411](../performance/2411-faults-at-a-load-that-is-carried.md), a gateway of the largest company refused 2,000 requests a second after each revocation, beside idle cores.
[2843](2843-the-least-work-of-a-revocation.md) had counted a sixth more reads, and had found no other cost in a small fleet.

## Where the refusals are

A simulated fleet of 700 hosts did not show them. With 4,000 gets a second at 29 or 36% of the replicas' capacity, 1,100 fetches a second more made no get late and none wait, also beside pauses of 60 ms.
The simulator charges a gateway nothing, and a replica the same for every read, so both causes below are outside it. Four cores carry too few hosts for either.

Gateways now count waits and refusals by queue. In the next full-size run ([3020](../performance/3020-the-full-load-and-a-power-loss.md)), the refusals after a revocation were nearly all of plain reads and their repetitions.
Fetches almost never waited, and an unwrap took 56 to 88 ms. **So neither the class of fetches, nor a party's share, nor the issuer refuses.**
A read's mean wait at a replica rose from under 1 ms to between 4 and 20 ms, against a target delay of 10 ms, and the gateways' windows of small reads shrank.

## Cause 1: every replica decoded all namespaces again

These are the mean cores of the seven replicas in that run, in 3 s from a revocation and in 10 s without one.

| | Steady | Revocation |
|---|---|---|
| All | 3.59 | 4.27 |
| The loops | 2.05 | 2.54 |
| `loadCachedNamespace`, of which three quarters are in the loops | 0.04 | **0.35** |
| Reading wraps and commitments | 0.06 | 0.15 |

That was enough time for about 27,000 loads, although a revocation concerns 2,000 of the 20,000 namespaces. The cache of scopes has 32 shards, and a full shard evicts all its entries. **A replaced entry stayed counted.**
By calculation the fleet's namespaces take 117 of the cache's 134 MB. A revocation replaces each shared scope twice, and execution replaces every scope that it uses, because it trusts no renewal. So every shard was evicted within seconds.
A smaller fleet leaves room for the replaced entries, which is why 2843 missed it.

A replaced entry now frees its bytes. `BenchmarkScopesAfterRevocation` has that fleet's namespaces, with the reads, writes and installs of 5 s. Each row is one run of three revocations.

| Per revocation | Scopes that reads decode | Their time, ms |
|---|---|---|
| Before | 25,625 | 1,101 |
| **Replaced entries are not counted** | 5,876 | 154 |
| Also 131,072 slots for the scopes' last writes, instead of 16,384 | 3,966 | 54 |

The last row is not kept: every read loads its slot, and the table would take 1 MiB of the processor's cache instead of 128 KiB.

## Cause 2: a gateway's first loop was saturated

These are counters of 2411, in samples of 5 s. A loop with time to spare makes 450 to 500 turns a second, one per tick.

| Gateway in `steady` | Hosts; loops | Requests a second | Turns a second | Busy loops | Refused in 5 s |
|---|---|---|---|---|---|
| org6's | 510; 1 | 4,600 | 480 | 0.34 | 0 |
| org5's | 1,020; 1 | 9,200 | 475 | 0.52 | 0 |
| org1's first | 1,950; 2 | 16,100 | 549 | 1.37 | 0 |
| The same, 5 to 10 s after a revocation | 2,330; 2 | 16,800 | 512 | 1.54 | 5,513 |

org1's two loops together made hardly more turns than one. A gateway filled a shard with 1,536 hosts before it used the next, so I infer that the first was busy nearly all the time. It now takes 768.

**That alone gained nothing at full size.** I had missed that a gateway ran on at most two processors, so org1's still had two loops, which were busy for 1.4 to 1.9 s a second. That limit is now six.
The cost was visible: with a second loop, org5's gateway was busy for 0.75 to 0.85 s a second instead of 0.52, in a build with other changes too.

## What failed

The issuer's reads share one lane, which spaces its requests by half the queueing delay. I suspected that, and spaced fetches by a sixteenth of the last duration instead. In the simulator, with 4,000 reads a second:

| Median / 90th percentile, ms | Before | After |
|---|---|---|
| No fault | 40 / 43 | 39 / 41 |
| Two members down | 56 / 61 | 52 / 54 |
| Also pauses of 60 ms | 57 / 70 | 53 / 85 |

It sent 1.7 to 2.6 times as many requests, so it is not kept.

## What remains

- Neither fix has run at full size with the other, so T25's share on time is not shown. Its other bound held in 2411: the largest company's first issuer used about 3.5 CPU seconds more in the 30 s, and its second none.
- Execution still decodes each scope once after a revocation, which took 0.06 cores in its serial lane.
- A fetch still costs two reads, and the replicas evaluated up to 180,000 a second instead of 128,000.
- A fleet with a tenth more grants than `consortium` would fill shards of that cache without any revocation.
