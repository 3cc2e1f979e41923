# A replay waited for checkpoints that were paced for a voter

**Problem.** In the second run of [2406](../performance/2406-faults-at-full-size.md), two replicas needed 74 s after 90 s of absence, and a third was not healthy 180 s after its restart. T16 allows 30 s after five minutes.

## Where the time went

From that run's counters, sampled every 5 s, and its CPU profiles. A checkpoint covers 32 MiB, or about 27,000 writes.

| | Limit | Measured |
|---|---|---|
| Fetch of the log, MB/s | 125 | About 85 in the simulator, with the consortium's sites and two replicas at once. The real replay used about 9 |
| Execution of one checkpoint's writes | | 0.5 s of CPU time, in `BenchmarkMachine` |
| One checkpoint | | 0.7 to 1.5 s of CPU time at the voters, but **about 4 s each** in the replay, and once 20 s |
| Site D's start | | 38 s. Four threads waited for the disk in 30 of them |

Throughout all three replays, three checkpoints were pending and the execution backlog was full. So each replica followed the log at little more than twice the rate of the writes.
In the checkpoint of 20 s, one thread waited for the disk, and the profile has only the sweep's `pread`.

**Wrong guesses.**

- 74 s is what 5 GB take on that link, so I expected a needless snapshot. None was installed. The busiest peer sent 90 to 120 MB/s after the catch-up too, so the log was a small part of its traffic. These data do not show why the writes were late.
- Signatures: a fetched block's requests are not verified, and a range has one certificate.
- The window: each source already has up to 8 MiB open.
- CPU time, for which [2203](2203-replay-cannot-skip-checkpoints.md) wanted to skip checkpoints. It was a quarter of their duration.

**Cause.** A checkpoint protects the WAL's syncs and the clients' reads, even when it is late. It waits for the disk after every 128 KiB, and yields after every 250 µs. A start also begins an erasure pass, so each sweep moved as many bytes as its checkpoint wrote, with one read at a time.
A replica that far behind has no vote to protect.

## Change

A checkpoint is *urgent* if it is frozen or started while c members have executed over 256 blocks more. The digest, the statements and the retention (C10) are as before.

The table has one checkpoint of 32,768 values of 1,000 bytes over 512 MiB, during an erasure pass, on four virtual cores of a machine that lost a third of its time to steal. Each change is applied alone, in turns, three times, in seconds.
*Busy* adds a goroutine per core that works for 1 ms and sleeps for 0.2. *Cold* evicts the value files first. The benchmark needed switches in the store, and was not kept.

| Change | Idle | Busy | Cold |
|---|---|---|---|
| None | 1.5, 4.1, 4.2 | 5.2, 3.9, 3.4 | 24.8 |
| No yields | 0.8, 3.8, 3.8 | 4.6, 3.8, 2.5 | 25.2 |
| **Steps of 2 MiB** | 0.8, 1.2, 0.9 | 1.1, 1.3, 1.2 | 27.0 |
| Hashing beside the writes, on a second core | 1.6, 3.7, 3.8 | 2.8, 3.2, 2.7 | 21.7 |
| **The sweep starts 32 reads together,** in every checkpoint | 2.6, 4.3, 4.1 | 4.4, 2.9, 3.8 | 7.1 |
| All | 1.2, 1.7, 1.2 | 1.2, 0.8, 0.8 | 4.0 |

The cold case ran once. A further change lets an urgent sweep move only 4 MiB while 70% of the value files are live. It showed no gain there, most likely because so small a state soon has less.
So I left out one change at a time, over 2 GiB and while the disk was less busy:

| Urgent checkpoint, s | Idle | Cold |
|---|---|---|
| With all changes | 0.23, 0.22, 0.23 | 0.27; 2.8 and 4.3 once under 70% was live |
| Without the second core | 0.48, 0.32, 0.29 | 0.31, 0.40; 3.1 |
| Without the smaller sweep | 0.56, 0.58, 0.55 | 1.5; 2.7, 3.1 |

A steady load leaves less than 70% live, so the peak disk use stays. For the same reason, a store that has been overwritten for long does not gain from that change.

An execution job also takes 2 MiB instead of 256 KiB, because its lane is idle until the node's goroutine starts the next. That gain was not timed by itself.

**On real processes,** four replicas and the generator shared four cores on loopback, with 40,000 keys of 16 KiB and 600 writes a second. One replica was killed for 30 s, so it missed about 300 MB.
From listening until it was synchronized (C4), it took 4.4, 6.7 and 5.9 s with urgency switched off, and 3.3, 4.2 and 5.7 s with it, in alternating runs. The cores were the limit there, and the state is too small for the sweep to matter.

## The limit

| Five minutes of absence, at | Log | Link of 1 Gbit/s | Execution, on one core | Checkpoints, at 1 s each |
|---|---|---|---|---|
| 3,000 writes a second, as in `consortium` | 1.1 GB | 9 s | 17 s | 37 s |
| 10,000, as in T16 | 3.7 GB | 33 s | 65 s | 176 s |

These are calculated, and include the writes that arrive meanwhile. At the measured 4 s per checkpoint, the first row takes 240 s and the second never ends.
Execution takes 17.7 µs per write with its proofs, as `BenchmarkMachine` has with 2M Zipf keys on this machine: decode 3.2, execute 16.8, prove 0.9, checkpoint 17.7. Uniform keys take 20.9 and 29.2 for execution and checkpoint.

**So T16 is out of reach for a replay at the consortium's value sizes,** even without checkpoints, and a snapshot is larger than that log. It needs a transfer of only the changed records, or parallel execution and a faster link.
Skipping checkpoints would leave at least the time of execution, and would change what C10 rests on, so it was not built.

**Open.**

- No cluster has repeated the full-size run with this change.
- With a cold page cache, the start's replay of the WAL shares the disk with the preload of all values. That is the likely cause of the start of 38 s.
- A replica that has reached its peers' first statuses (C4), or was only cut off, evaluates reads and verifies writes during the rest of its replay, and the writes alone took 12% of its CPU time.
- A voter that is late with its checkpoints still writes steps of 128 KiB. On the disk above, that carries about 7,000 writes a second.

**Tests.** `TestUrgentCheckpointHasSameDigestAndFewerWaits` counts 0 pauses, 5 writebacks and 304 reads, against 96, 145 and 565. `TestReplayUsesUrgentCheckpointsAndLongJobsOnlyWhileFarBehind` counts the urgent checkpoints and the blocks per job in the simulator.
