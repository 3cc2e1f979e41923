# The consortium's faults in the simulator

**Method.** 140 hosts on the four sites send 7 gets a second each, and their standbys are in the nearest other site. The *late time* is a phase's duration times the share of the worst company's gets above 150 ms.
The whole workload may have 1.8 s. The wait for a data key is left out, and there is no loss or jitter beyond the fault. Each figure is from one seed.

| Event | Phase, s | Worst company on time, % | Late time, ms |
|---|---|---|---|
| All keys rotate; the primary's key is revoked | 2; 1.5 | 100 | 0 |
| A gateway is killed | 1 | 100 | 0 |
| Site A, B or C falls silent. The slowest read took 78, 109 and 109 ms | 6 | 100 | 0 |
| Site A returns after 4 s | 3 | 100 | 0 |
| One member is down, and another has 2% loss | 2 | 100 | 0 |
| One is down, and another is partitioned with its first gateway | 2 | 96.6 | 68 |
| Two members withhold, repeat or forge their answers | 4 | 100 | 0 |
| Beside two that repeat, a gateway drops, delays, replays and forges | 2, and the next 40 | 93.3, and 99.7 | 135, and 106 |
| Two members vary their answers and spoil tags, before [2683](2683-shares-of-a-gateway.md) | 4 | 96.1 | 158 |
| **One is down, and another's company has a tenth of its bandwidth** | 3 | **0.5, now 100** | **2,985, now 0** |

A host needs its timeout and a copy through the other site to leave a silent gateway, which together just exceed 150 ms. I left that alone, since a shorter timeout would send copies in every small pause.
If a partition takes all of a company's gateways, its hosts try each of them before another company's, and the late time is 2 s. The workload does not have that case.

## The slow link

Every gateway kept sending each row to the slow member, whose window counted the queue in the network as time in transit, and grew with it. No other company noticed. But the company's own gateways share that link.

Now an answer that comes over 10 ms after its request's decision counts the time above the link's lowest latency as queueing delay. The window then shrinks, and the gateway skips the member for the excess.
The comparison with the decision keeps a queue that all links share from shrinking every window, which would make the company's own gateway refuse its hosts.
The lowest latency grows with time, or a member behind a longer route would be skipped for good. At its usual 1 ms a second, the queue in the gateway's test grew from 41 to 94 ms in 42 s, so a congested link gets a tenth of that.

420 hosts send 7,000 gets a second. The table has the company's share on time in the first second, and from the third to the fifth.

| Rule | 650 kB/s | 550 kB/s |
|---|---|---|
| None | 100, 37.0 | 31.5, 0.5 |
| Only the time behind the quorum counts | 100, 100 | 96.2, 99.5 |
| All time above the lowest latency counts | 100, 100 | 100, 100 |

With the load rising sevenfold at the same moment, the late time is 85 ms. At 1,000 gets a second the first rule seemed to fail, because the smallest window then holds all rows.
The model's queue is unbounded and carries no blocks. A real link drops packets, so TCP's recovery comes on top.

## Workloads that vanish

By calculation, 100 new clients a second leave 60,000 channels for their 10 minutes, of a limit of 262,144. The largest company then has about 152,000 sessions, of 524,288. A full quota evicts the least recently used. I did not run that for 10 minutes.
