# The faults at a load that the cluster carries

## Question

In [2406](2406-faults-at-full-size.md) the replicas' machines were full, so no fault's own cost could be told. Rows, watches, logins, catch-up and the refusal of an excess have changed since.

1. What do those changes give in `steady`, with 10,000 hosts and 1,000,000 watches?
2. At half that load, which faults make requests late, and for how long?
3. How soon does an escrowed secret follow its last approval on four real sites?

The fleet's reaction to a fault grows with the number of hosts, so one machine cannot answer the first two. The cluster is that of 2406, with a new seed.

## Result

The build was f0172601 with `-tags exchange`. It ran once, for 700 s after a set-up of 327 s, on 37 machines with 240 cores, of which the hypervisor withheld 16 to 21 in each phase. In 2406 it had withheld 28 to 38, which is part of the gain.
No company's link had a rate limit but the tunnel's. Every phase had the watches, 300 logins a second, and a workload's revocation every minute. Site A's hosts moved within 40 s, where `consortium` allows 120.
The checker found no violation in 31 million operations.

**`steady`'s worst share rose from 13.8 to 94.3%, and 98.1% of its reads were on time, against 66%.** With the faults at half the load, the whole run's worst share was 55.9%. The target is 99.9.

| Phase | Seconds | op/s | Reads on time, all / worst company, % | Worst share | Read p50 / p99, ms | Write | A replica's cores, mean |
|---|---|---|---|---|---|---|---|
| `half` | 100 | 36,500 | 99.6 / 99.4 | 98.5 | 53 / 118 | 173 / 291 | 2.8 |
| `steady` | 140 | 73,000 | 98.1 / 96.7 | 94.3 | 65 / 183 | 200 / 375 | 3.7 |
| `site_loss` | 150 | 36,500 | 85.8 / 71.9 | 27.8 | 63 / fails | 222 / fails | 3.0, with two suspended for 90 s |
| `gray_failures` | 150 | 36,500 | 91.8 / 84.6 | 72.8 | 54 / 1,585 | 190 / 1,302 | 3.0, with one down for 125 s |
| `byzantine` | 110 | 36,500 | 93.4 / 86.1 | 78.8 | 56 / 392 | 198 / 777 | 3.6 |
| `mass_rotation` | 50 | 45,000, with 10,000 writes | 64.9 / 47.7 | 7.4 | 99 / fails | 417 / fails | 4.7 |

### Where the time goes in `steady`

| | Limit | Measured |
|---|---|---|
| A read; a write, p50 in ms | 39; 126 with its key check | 65; 200 |
| A replica; all gateways; all hosts with their generators, cores | 0.75; 2 to 3; 2 to 3 | 3.7; 8.1; 24 |
| A replica's reads per second | 95,000 | 120,000 to 130,000, and 155,000 after a revocation |
| Its machine's 8 cores: user / kernel, with the tunnel / idle / stolen | | 2.7 to 3.9 / 1.8 to 2.1 / 1.7 to 2.9 / 0.1 to 0.9 |
| A backup's profile: serving rows / sending / receiving / workers / execution and checkpoints, % | | 38 / 7 / 6 / 14 / 9 |
| A block's oldest write at the primary: proposal / votes / execution, ms | 19 / 39 / 1 | 19 / 56 to 70 / 2 or 3 |
| Packets; bytes per operation | About 5 | 7.9; 7,900 |

The 24 packets and 44,000 bytes of 2406 were wrong: the harness added all network devices, and so counted each packet at three of them. It now counts the busiest.

The machines are no longer full, and the late requests come in single seconds:

1. **A revocation** takes the first issuer from 450 to 3,600 calls a second, and its gateway refuses 2,000 requests a second for up to 5 s. Seconds 151, 152 and 211 have a quarter of the phase's late reads.
2. **The key that every host watches.** Most other late seconds end in 5, when it changes. In second 65 all machines sent 1,211 MB instead of 306, and 29% of the largest company's reads were late. I infer a value of 16 KiB, which each gateway fetches from a member once per host.
3. **One company at a time** loses 10 to 75% of a second's reads. Most of those seconds are the second company's, whose replica has the slowest processor and is its gateways' source. That cause is not confirmed.

### The faults

**From second 295 on, a machine with a fifth of the largest company's moved hosts lost 50 to 70% of its cores to steal.** That company then stayed near 80%, and returned to 99.8% in the seconds in which the steal fell. So the rows below are of the other companies.

| Fault | Effect |
|---|---|
| The primary's site is lost | A new view after 0.3 s. Reads are unaffected, and 16 to 29% of one second's writes are late |
| 100,000 workloads move in 40 s | The largest company's one remaining issuer serves 1,300 logins and 4,700 unwraps a second on 1.9 cores, and its gateways refuse up to 3,000 requests a second. 30,000 first secrets fail. At the 120 s of `consortium` the rate would be a third |
| The site returns | Healthy after 21 s, against 74 in 2406. For 15 s, 4 to 60% of writes are late |
| A replica returns after 125 s | Healthy after 37 s, where it was not after 180 |
| Beside one that is down: 2% loss; a one-way partition | Under 2% in most 5 s, and up to 7% for the second company. The company without a replica loses up to 16% |
| The same, with a tenth of a link | 20% of reads and 40% of writes are late in the first 5 s, and 1 to 40% afterwards |
| A slow disk at the primary; an equivocating one; a slow Byzantine one | Replaced within 0.3, 0.1 and 0.5 s. The last had stayed for 12 s |
| All keys rotate | Up to 7% of reads and 16% of writes of 5 s are late, for all but the second company |
| 10,000 writes a second | **An overload throughout.** 16% of the writes fail, and watches are late by up to 50 s |

A revocation beside the change of the watched key, with one replica down, made 40 to 100% of three seconds' writes late for every company.

### Escrow

During `half`, a requester in each site ran `escrow approve` as the fourth approver, and then `escrow get`, five times. Each command is a new process with its own handshakes.

| Site | `approve`, ms | `get` after it | The slowest sum |
|---|---|---|---|
| A | 368 to 438 | 224 to 258 | 669 |
| B | 294 to 351 | 187 to 287 | 629 |
| C | 407 to 535 | 266 to 319 | 854 |
| D | 453 to 544 | 249 to 345 | 836 |

All 20 values were right. A repeated `get` took about as long, so the shares were mostly in the log when the command had connected.

The same 20 releases with the default build, on the emulated sites of `consortium-local` at a hundredth of its fleet, took 431 to 948 ms for `approve`, and 273 to 770 ms for the `get` after it. The slowest sum was 1,527 ms. All processes shared six cores of a machine with a load average of 83.

## What to do next

1. **Let a gateway keep recent results by their digest,** and ask for a value once while many requests wait for it. The host still verifies q statements on its own request. That removes item 2, and most of a source's disk reads and bytes.
2. A revocation's fetches ([2843](../data-keys/2843-the-least-work-of-a-revocation.md)), or at least no refusal of plain reads because of them.
3. Find what limits 10,000 writes a second. The votes then took 92 to 130 ms, and one gateway refused 2,900 to 5,600 requests a second while a replica evaluated only 64,000 to 93,000 reads. At 16 per write, their watches alone would need 160,000.
4. A source that is briefly slow.
