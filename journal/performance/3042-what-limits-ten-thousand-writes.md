# What limits 10,000 writes a second

## Question

`mass_rotation` was an overload throughout in [2411](2411-faults-at-a-load-that-is-carried.md). What is its least work, and what limits it?
The data are that run's counters, and the per-second counters and profiles of a later run at 3f1be70c with the full 70,000 reads. Neither has the changes below.

## The least work

| Per second | Limit | Measured at 3f1be70c |
|---|---|---|
| The primary's bytes for proposals | 2 MB of digests, and 0.6 of votes | 60 to 100 MB more than a backup |
| A member's requests | 70,000 gets, 10,000 key checks, 5,000 logins and checks, and 12,000 to 19,000 for watches | 99,000 in the best seconds |
| Its evaluated reads | The same | 156,000. Most of the rest are updates (R5) of the few keys that change in every block |
| Its cores | 0.45 for reads and 0.37 for writes | 4.7, on machines with 0.5 to 2 idle of 8 |

**A write causes 1.2 to 1.9 reads of watches, not 16.** A calculation with the harness's distributions gives 6.5 watched changes per write, and the run counted 8.5. Most are of five keys, of which the busiest gets 7% of all writes.
A host reads a busy watch once per interval, so that makes 18,500 reads a second at 80 ms, and 11,900 at 640 ms. A host has only one or two such reads a second, so they cannot share requests: 10,000 hosts send 19,000 or 12,200.
Longer intervals would thus save at most 7% of a member's requests.

| A replica's profile, the mean of seven | Cores | µs per write |
|---|---|---|
| Loops: reads, updates and all rows | 2.14 | |
| Admission of writes, of which signatures are three quarters | 0.60 | 65 |
| Checkpoints | 0.33 | 36 |
| Execution | 0.28 | 30 |
| The node's goroutine | 0.18 | 19 |
| Collections, with their write barriers | 0.27 | |

The rest is flat. So are the allocations, at 24 kB per write: the largest site has a ninth.

## Limits, and what was changed

| Limit | Evidence | Change | Its gain by itself |
|---|---|---|---|
| The primary's link | It sent 811 to 1,016 Mbit/s, and votes took 80 to 130 ms | [3040](../consensus/3040-the-primary-sent-every-body.md) | At most 16 MiB/s of bodies, at any write rate. In the simulator, 43 to 18 MB/s |
| Paced checkpoints | On the slowest machine of 2411, execution waited for 1 to 2 s. The later run did not show this | [3041](../storage/3041-checkpoints-limited-the-write-rate.md) | 1.2 to 1.8 times the store's sustained rate |
| The primary's queue of reads | Its reads waited for 6 to 17 ms on average. A block's oldest write had been at the backups for 85 to 200 ms, against 55 in `steady` | Small writes have a lane of their own at the primary | Below |
| Gateways' windows and their two processors | They refused plain reads while members had room | Not in this entry | |

**The primary's queue.** Gateways size their windows by a quorum, so they shed nothing for one member's backlog. A read does not need that member, but every write needs the primary, and waited behind its reads or was rejected after 100 ms.
In `TestF3ReadsThatWaitAtThePrimaryDelayNoWrite` the primary alone is overloaded. The median put then rose from 154 to 205 ms, and now from 149 to 160.
The backups keep one lane, because the delay that they report for writes is what makes gateways shed writes in a real overload.

## What failed

| Attempt | Result |
|---|---|
| A write's timeout for the reads of watches, which members hold for a block | In a simulated fleet on four sites, 119 copies fell to 104 of 4,600 requests if execution took 25 ms, and nothing changed at 10 ms. Removed |
| The lane for writes at every member, which would also complete compact proposals sooner | In the simulated surge of gets and puts, timely gets fell from 1,638 to 1,292 a second, and timely puts from 29 to 18%. Removed |
| A delay that lets signatures form batches | Not built. A batch saves a quarter ([61](../consensus/0061-signature-verification.md)), which is under 3% of a replica |

## What stands in the way

**Collections** ([3043](3043-collections-at-the-primary.md)). A replica collects every 23 s, for about 2 s. Marking takes 2.2 to 3.3 CPU seconds, and write barriers 1.1 to 1.9 more, a quarter of them in the queue of prefetches.
The machine is then full: in those seconds a replica's execution stage took 110 to 360 ms instead of 10 to 20, and its reads 35 to 90 ms. Some replica is collecting about half of the time, and a timely quorum has room for few more.
The remedies are fewer pointers in the heap, or more cores than 8 virtual ones that also run a tunnel.

**Updates** are over a third of the evaluated reads. A member sends one for each prepared block that writes the key, although the gateway usually needs only the first one or two.

## On real processes

None of the changes has run at full size here. A local run on the four sites had 210 hosts, 500 gets and 1,000 writes of 4 KiB a second, on eight cores of a machine with a load average above 100.
Those cores were full with both builds, and the primary's company sent at most 25 MB/s in all, so its bodies stayed near or below the budget. It showed no gain, and no violation or view change.

| Three alternating runs | Before | After |
|---|---|---|
| The median write, ms | 1,098, 894, 670 | 958, 1,209, 791 |
| The primary's company sent, Mbit/s | 186, 183, 203 | 184, 177, 196 |
| Steal, cores | 4.3, 3.2, 1.1 | 4.0, 4.2, 3.7 |

With 64-byte writes from 16 hosts (T5), a replica's profile is flat too: execution 17%, checkpoints 13%, loops 11%, admission 10%, the node's goroutine 8% and the embedded gateway 7%. I found no change there that gains more than a few percent.
