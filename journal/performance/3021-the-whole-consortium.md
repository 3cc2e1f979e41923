# The whole consortium

## Question

`consortium` has never run whole at its full size: 1,800 s, with every fault and a checked history. What is its worst share, with two new seeds, and where does the time go?
One machine carries only a part of that fleet.

## Method

39 virtual machines (AMD EPYC) with 284 cores: 8 per replica, 4 or 8 for a company's gateways, and 18 machines for the generators and their standbys. The workload is unchanged but for its seed. These differ from its definition:

- **Each machine was limited to 1 Gbit/s, not each company.** The tunnel between machines takes one core of each, and is full at about 50,000 packets a second each way.
- The 2% loss applied only to what the replica's machine sent, and the tenth of a link only to that machine.
- The largest company's machines had 48 cores, where its budget is 16. Its processes used 8 to 9.

## Run 1

The build was fd6df3cf, and the seed 5. The hypervisor withheld 7 cores on average. The second run's machines were started during its last four minutes.

**The worst share was 45.3%, for the largest company's writes. The target is 99.9.** Without the generators' lag it was 45.4. The checker found no violation in 130 million operations, and read back 4.1 million written keys.

| Phase | Seconds | Worst share | All reads | All writes | Read p50 / p90 / p99, ms | Write | A replica's cores |
|---|---|---|---|---|---|---|---|
| `steady` | 180 | 90.6 | 97.5 | 95.2 | 54 / 85 / 233 | 179 / 251 / 475 | 3.5 |
| `read_burst` | 30 | 64.8 | 83.4 | 83.7 | 76 / 362 / fails | 232 / 343 / 9,839 | 4.3 |
| `login_burst` | 60 | 93.8 | 97.4 | 97.3 | 55 / 90 / 568 | 186 / 250 / 380 | 3.9 |
| `site_loss` | 450 | 54.6 | 82.2 | 66.4 | 71 / 5,685 / fails | 249 / 4,964 / fails | 3.2, with two suspended for 300 s |
| `gray_failures` | 270 | 63.0 | 88.4 | 79.6 | 68 / 179 / fails | 225 / 433 / fails | 3.5, with one down for 228 s |
| `byzantine` | 210 | 76.7 | 95.3 | 85.4 | 58 / 105 / 5,878 | 223 / 333 / 4,506 | 4.1 |
| `mass_rotation` | 600 | 27.9 | 85.0 | 45.3 | 79 / 350 / fails | 312 / fails / fails | 4.7 |
| All | 1,800 | 45.3 | 87.7 | 57.8 | 70 / 192 / fails | 278 / 7,918 / fails | |

5.7% of the reads and 9.5% of the writes failed.

### Where the time goes in `steady`

The limits are the network's floor for the median request, and the prototype's costs of [2400](2400-baseline-at-full-size.md).

| | Limit | Measured |
|---|---|---|
| A read; a write with its key check, p50 in ms | 39; 126 | 54; 179 |
| A replica; all gateways; all hosts with their generators, cores | 0.75; 2 to 3; 2 to 3 | 3.5; 9.4; 24.7 |
| A replica's reads per second | 95,000 | 108,000 to 127,000 |
| Its machine's 8 cores: user / kernel, with 0.9 for the tunnel / disk / idle / stolen | | 2.5 to 3.3 / 2.2 to 2.6 / 0.03 / 2.0 to 3.1 / up to 0.2 |
| A block's oldest write at the primary: proposal / votes / execution, ms | 19 / 39 / 1 | 19 / 60 / 4 |
| Packets; bytes per operation | About 5 | 9.4; 7,700 |
| TCP payload to other companies: mean; the largest company, Mbit/s | Budgets of 200; 400 | 279; 562 |
| The set-up, half / 90% / last of 60 generators, s | | Keys loaded after 171 / 190 / 231; hosts started after 307 / 318 / 336 |

Gateways send 63% of the bytes between companies, because each asks every member. The primary sends 38 Mbit/s to its backups, where it sent 104 in [3020](3020-the-full-load-and-a-power-loss.md).

**The last ones are the largest company's hosts, with 87% of the late reads.** The other six had over 99% of their reads on time.

1. Its hosts were spread unevenly. One gateway had 17,000 requests a second and a full tunnel, its neighbor 5,400, and 39% went through the other site. Two of its four generator machines lost 17 and 27% of their cores.
2. **The three worst seconds, 37, 92 and 93, have a fifth of the late reads.** Each follows a revocation, and four replicas ended a garbage collection in second 38, and four in second 93. I infer that equal loads synchronize their collections, so that no quorum avoids them.
   The revocation of second 150 met one collection, and the six other companies hardly noticed it.

### The faults

| Fault | Effect |
|---|---|
| All keys rotate; a gateway is killed | In force after 21 s, when 10 to 63% of one second's writes are late; the largest company has 5% of its reads late for 15 s, as it often had before |
| 140,000 reads a second | Replicas serve 200,000 reads a second. The largest company has 65% on time, and the others 91 to 99.9% |
| The primary's site is lost | Writes stall for 440 ms, and reads do not. The next 30 s are 97 to 100% on time |
| **Its hosts have moved** | From second 375, all replicas refuse 300 requests a second, and all gateways 16,000. The largest company falls to 55 to 83% of reads, and the others to 66 to 99% |
| **The site returns** | Caught up after 68 s, at 220 to 360 blocks a second. Meanwhile 1 to 28% of writes and 17 to 85% of reads are on time |
| A replica returns after 228 s | Caught up after 56 s, with 81 to 96% of writes on time |
| Beside one that is down: 2% loss; a one-way partition; a tenth of a link | 92 to 99.8%; 64 to 98%; 68 to 95% of reads |
| A slow disk at the primary; an equivocating one; a slow Byzantine one | Replaced after 2.3, 0.2 and 0.3 s. Three more view changes, in seconds 946, 1,021 and 1,070, replaced primaries without a fault of their own |
| 10,000 writes a second | **An overload throughout:** 8,700 are executed, and gateways refuse 13,500 requests a second. The tunnels of the busiest gateways take 0.98 of their core, and replicas have 1.0 to 1.4 idle cores |

**The replicas' refusals after the move were a quota.** A company may hold about 600,000 subscriptions. The largest has 404,000, and the lost site's channels kept theirs, so the quota was full halfway through the move, and the remaining watches polled.
No counter names the quota. But all five replicas refused the same number, from the second that the arithmetic predicts until second 900, when the lost channels expired. I took that for the cause of the late requests too, and run 2 showed that it was not.

## Run 2

The build was 29f5a4dc, which evicts the subscriptions of vanished hosts, and the seed 6. It ran on new machines of the same sizes, and the hypervisor withheld 5 cores on average. For its first four minutes, a standby generator's idle machine checked run 1.

**The worst share was 42.9%, for the second company's writes,** and 43.0 without the generators' lag. The checker found no violation in 127 million operations.

| Phase | Worst share | All reads | All writes | Read p50 / p90 / p99, ms | Write | A replica's cores |
|---|---|---|---|---|---|---|
| `steady` | 97.0 | 98.8 | 97.8 | 52 / 75 / 161 | 172 / 234 / 393 | 3.4 |
| `read_burst` | 79.7 | 94.5 | 91.7 | 72 / 120 / 329 | 219 / 291 / 450 | 4.3 |
| `login_burst` | 95.3 | 99.6 | 98.8 | 54 / 83 / 121 | 184 / 248 / 304 | 4.0 |
| `site_loss` | 49.9 | 67.9 | 55.4 | 85 / fails / fails | 269 / fails / fails | 2.9 |
| `gray_failures` | 80.9 | 93.6 | 88.3 | 55 / 109 / fails | 199 / 318 / fails | 3.3 |
| `byzantine` | 84.1 | 96.0 | 90.0 | 59 / 102 / 587 | 210 / 301 / 639 | 4.0 |
| `mass_rotation` | 22.0 | 83.5 | 36.6 | 80 / 4,714 / fails | 339 / fails / fails | 4.6 |
| All | 42.9 | 85.3 | 52.2 | 70 / 361 / fails | 292 / fails / fails | |

7.6% of the reads and 12.6% of the writes failed. The machines' time in `steady` was divided as in run 1. A company sent 270 Mbit/s to the others on average, and the largest 596.

- **`steady` is better, probably because of the machines.** The largest company's generators lost 1% of their cores, and its hosts were spread evenly over its two gateways. Second 91 alone has 27% of the late reads: it follows a revocation, and three replicas ended a collection in it or the next.
- **No replica refused a subscription, and `site_loss` was no better.** From second 390 to 450, without steal, gateways refused 14,000 requests a second, while replicas had idle cores and their reads waited 1 to 5 ms. The tunnels of the three machines with the moved hosts' gateways took 0.94 to 0.98 of their core.
  Each of the largest company's gateways refused about 1,000 bulk reads a second throughout, in both runs. I have not found what sends those.
- From second 510, one of the five remaining replicas lost 38% of its cores. Every quorum needed it, and at most 10% of the writes were on time until the site had caught up.
- The site's loss stalled writes for 566 ms. Its replicas had executed the missed blocks 55 s after their return. **The report says that they were healthy after 6 s,** so its `rejoin_ms` can precede the catch-up. In run 1 the two agreed.
- Each of the four view changes had a fault of the primary as its cause.

## What stands in the way

The whole run may have 1.8 s of late requests. Each of these has more:

| Cause | Evidence | What might remove it |
|---|---|---|
| 10,000 writes a second, which are two thirds of the run's writes | 8,800 are executed. The watches ask for about 175,000 reads a second, and replicas serve 125,000 to 145,000 beside those writes. The votes take about 100 ms at the primary | A watched change that carries its value, so that it costs no read per host |
| Five replicas alone | The slowest one sets every request's time, and a replica uses 4.6 times its limit of 0.75 cores | Less work per read ([2800](2800-a-replica-s-time-is-not-halved.md)) |
| A catch-up | 55 to 68 s, at 120 to 650 blocks a second, with later rounds at every gateway | Faster replay, and no writes or repairs for a member that lags ([2416](../request-path/2416-a-member-that-lags.md)) |
| A revocation each minute | 95 to 99% of the largest company's reads in the next 30 s of run 2. The worst seconds meet several replicas' collections | Collections at different times, and a smaller heap |
| The test's network | The busiest gateways' tunnels are full even in `steady` | More machines for gateways, or a network without a tunnel. This part is not the product's, and I could not separate it |

A fleet of 50,000 hosts and a cluster of 13 members did not run, because the present fleet is already past the limit.
