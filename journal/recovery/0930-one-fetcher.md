# One fetcher

**Problem.** Four known issues ([550](0550-transfer-that-outlasts-the-log.md), [567](0567-catch-up-under-load-on-a-slow-downlink.md)) had two causes. The log moved 2 MiB per two round trips from one source,
so a replica had to guess from timings whether a snapshot would be faster. And the log had to fit in memory.

**Design.** `internal/core/catchup` has one table of requests for log ranges, snapshot parts and damaged values, with one timeout rule, one ranking of sources and a byte window per source.
Statuses carry the size of the receiver's missing log, so each new checkpoint is compared by bytes. Bodies and uncommitted blocks stay in `consensus`: a vote waits for them, so no window may.

## Where the log is stored

| Option | Verdict |
|---|---|
| The lagging replica spools blocks during its transfer | It does nothing for a replica that is absent. After five minutes of `consortium`, by estimate, the log has about 1 GB and a snapshot 5 GB, which needs 40 s at 1 Gbit/s |
| The sources keep their WAL | Every restart reads all of it, and its records include abandoned blocks |
| The sources spill the leased log to scratch files | Chosen. Nothing is written while no member lags, nothing is synced, and every error only drops the files |

**Cost.** A Byzantine member can make each replica use twice the state's size on disk, where it could take an eighth of the memory. A source that restarts loses its spilled log.

## What failed

All in the simulator, with writes of 4 Mbit/s, a downlink of 7 Mbit/s and a lag of 520 blocks at the start.

| Version | Lag after 40 s |
|---|---|
| Ranges that skip the blocks held with their votes, and a window for the whole link that shrinks with queueing delay | About 270 blocks. Even one open request takes half of the link, so the proposals queued and the same blocks were fetched again |
| A paced rate instead of that window | About 260. Responses arrive in bursts, and single samples put the link at five times its rate |
| Samples over four latencies | About 250. The link now idled, and proposals were still discarded |
| No proposals while over 64 blocks are unrequested | About 175. Queued proposals counted as unrequested, so the flag toggled, and a range from the primary waited behind its proposals |
| Two thresholds (256 and 16), and the primary as a late choice | 6. It had caught up after 20 s |

The median of five round trips took the simulator's jitter for a queue, and held an idle cluster's catch-up at a quarter of its link. The minimum of four does not.

By bytes alone, a replica fetched a second snapshot 3 s after its first. That was the faster way, but it skips audit entries, so the log still gets as long as the transfer took.

A source did not answer a request for a chunk that it then repaired. With six damaged sources the transfer stalled before it asked one twice. The source now answers after the repair.

## Measurements

In the simulator, with the bytes and links of `consortium` divided by 50, the primary's site had caught up 8.9 s after five minutes of absence, and no write took over 300 ms.
Its log needs 7.4 s at the link's rate. The simulator charges almost nothing for execution.

Four real replicas and their generator shared three cores of a busy machine, with 500,000 keys and 1,500 puts a second. One run each:

| Until the replica serves | Before | After |
|---|---|---|
| After 100 s of absence | 14.2 s, by a snapshot | 13.6 s, by the log |
| After a wipe | 9.5 s | 7.6 s |

Those cores were saturated, and writes exceeded 100 ms during both versions' catch-ups. So these runs show that the spilled log works, and say nothing about the share of a link.

`BenchmarkLimitedLinks` catches up 40 MiB in 3.8, 7.3 and 34.8 s at 100, 50 and 10 Mbit/s. The bytes alone need 3.4, 6.7 and 33.6 s.

## Tests

The four expected failures pass. `TestC2DistantReplicaFetchesSnapshotThatIsLargerThanLog` required the larger of the two ways, because the log could not close a lag under load.
`TestC1DistantReplicaCatchesUpUnderLoad` replaces it, and requires that result instead.
