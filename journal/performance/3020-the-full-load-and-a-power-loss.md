# The full load, and a power loss under it

## Question

[2411](2411-faults-at-a-load-that-is-carried.md) left `steady` at 94.3%, and `mass_rotation` an overload at half the reads. Gateways have kept results since, and revocations cost less.

1. What limits `steady` and `mass_rotation` now, at their full rates and with 1,000,000 watches?
2. Is a confirmed write lost, or a read wrong, when the primary's site loses power under the full load?

One machine carries only a part of this fleet, and cannot drop the unsynced writes of some replicas alone.

## Result

The build was 3f1be70c. It ran once, for 360 s after a set-up of 339 s, on 32 machines with 200 cores, of which the hypervisor withheld 10 to 13. No link had a rate limit but the tunnel's.
An earlier attempt ended after its set-up, because I gave a start time that had passed when it arrived.
Two local changes were in the harness: a signal profiled a generator, and the merge accepted that the servers' machines which lost power had left no measurements.

**The checker found no wrong answer or lost write in 25 million operations. `steady`'s worst share fell from 94.3 to 78.5%.**

| Phase | Seconds | op/s | Reads on time, all / worst company, % | Worst share | Read p50 / p99, ms | Write | A replica's cores |
|---|---|---|---|---|---|---|---|
| `steady` | 100 | 73,000 | 94.8 / 89.5 | 78.5 | 68 / 275 | 218 / 498 | 3.8 |
| `mass_rotation` | 100 | 80,000, with 10,000 writes | 58.8 / 33.7 | 16.9 | 120 / fails | 335 / fails | 4.7 |
| Afterwards | 30 | 73,000 | 85.3 / 67.1 | 53.8 | 76 / fails | 238 / fails | 3.9 |
| The power loss | 130 | 73,000 | 73.2 / 49.4 | 34.7 | 87 / fails | 273 / fails | 4.1 |

### `steady`

1. **A gateway never had more than two loops.** Its runtime policy still limited `GOMAXPROCS` to 2, which had suited a goroutine per stream, and the number of loops follows that setting.
   The largest company's gateways had 2,000 to 2,500 hosts, and their two loops were busy for 1.65 to 2.0 s per second, on 1.1 to 1.3 cores. A turn took 5 ms. A third of that company's requests went through its other site.
   I first blamed steal and the tunnel, until the gauge of loops stayed at 2. The limit is now 6.
2. **A revocation** takes a replica from 130,000 to 158,000 reads a second, and the first issuer to 4,400 unwraps. Gateways then refuse plain reads for 2 to 6 s, and 30 to 45% of four companies' reads are late in the worst second.
3. Outside those seconds, three of the other six companies were almost always at 100%.

The sockets' counters give the TCP payload between companies from second 40 to 85: 311 Mbit/s per company on average, and 536 for the largest, against budgets of 200 and 400.
Of all 2,174 Mbit/s, gateways sent 1,175 to replicas, replicas 854 to gateways, and the primary 104 to its backups.

### `mass_rotation`

Its 10,000 writes a second are 85,000 watched changes, and each of those is a read. So a replica is asked for about 175,000 reads a second, and the most that one served was 167,000.
But in the worst seconds they served only 77,000 to 110,000, with over one core idle, while gateways refused the rest: short stalls had shrunk their windows.
Consensus kept up, with 9,240 writes a second, votes after 85 ms and a checkpoint every 2.8 s. The primary sent 811 Mbit/s, which is near a company's link.

### The power loss

In second 239, the six machines with site A's replicas, gateways and issuers lost power. One of the replicas was the primary. The hosts stayed up, and moved to their gateways in site B. All restarted in second 270.
**Only the log was on the device that drops unsynced writes,** because the state's 8.3 GiB did not fit there. So the checkpoints' syncs were not tested.

| Step | Result |
|---|---|
| The loss | A new view within 0.7 s. The other companies had 9 to 24% of that second's writes on time |
| Two replicas are down | The five other companies: mostly 95 to 100% of reads and 75 to 98% of writes on time, since all five replicas must vote. Site A's: 14 to 54% of reads |
| The restart | The replicas listened after 3 and 7 s, and had caught up 11 and 12 s later |
| **Their return** | **For 10 s, 37 to 70% of the other companies' reads were on time.** The largest company's two gateways served 2,000 to 3,000 requests a second for 35 s, and refused over 11,000 |

A replica that catches up did more harm than one that is down. The largest company's refused 7,400 reads a second only after 600 ms, held 3,500 until their timeout, and resumed 5,900 sessions a second. Gateways refused 90% of the requests for sessions.

## A second run

Gateways now have more loops, windows shrink more slowly, and failed reads are repeated less. What do those changes give in `steady` and `mass_rotation`, and what do a site's loss and return cost at the full load?

The build was 7d21a495. It ran once, for 345 s, on 39 machines with 284 cores, each limited to 1 Gbit/s. I stopped a first set-up after a minute, to include one more commit.
**The hypervisor withheld 19 to 32 cores:** in `steady`, 42% of one replica's machine, 26% of the primary's, and 43 to 53% of three generators'. With site A lost, every quorum needed that replica.

| Phase | Seconds | Reads on time, all / worst company, % | Worst share | Read p50 / p99, ms | Write |
|---|---|---|---|---|---|
| `steady` | 100 | 92.1 / 73.5 | 33.9 | 76 / 332 | 276 / 819 |
| Site A is lost for 127 s, and returns | 185 | 56.5 / 34.3 | 10.8 | 126 / fails | 463 / fails |
| `mass_rotation`, while it catches up | 60 | 42.8 / 27.4 | 0 | 173 / fails | fails |

So this run says little about the changes. It shows one thing that steal does not explain: **after the site's return, almost no write of any company was on time for the remaining 110 s.**
The healthy replicas' reads waited 1 to 14 ms, but their tunnels were full, at 40,000 packets a second each way. The votes took 190 to 550 ms, and a gateway asked members again up to 20,000 times a second instead of 1,000.
The two returning replicas received 570 Mbit/s, and had not caught up when the load ended.

### Four violations that were the checker's

The checker reported three changes that no write explained, one of them also as a wrong value. I took the three keys' operations from the history. Times are seconds of the run.

| The watcher's creation | The put | Its first value, without that put | The put's value |
|---|---|---|---|
| 143.2 | Confirmed at 182.7 | 214.3 | 214.4 |
| 186.1 | Sent at 203.8; unknown outcome | 223.6 | 223.8 |
| 209.0 | Sent at 246.4; unknown outcome | 254.0 | 257.7 |

Each call preceded the put, so its first value was valid, although it was up to 32 s old when the overloaded host returned it. But the checker learns of a watcher only with that value, and had discarded the put: 30 s after its receipt, or at once if it had none.
It now keeps puts for 3.5 minutes. It had not compared a first value with the time of its call at all, and now does. With the longer retention, that history of 20.6 million operations has no violation.
