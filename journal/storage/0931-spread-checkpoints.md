# Spread checkpoints

**Problem.** Reads that overlap a checkpoint or a collection had several times the p99 of the others. All replicas take a checkpoint at the same block, so no quorum avoids it.

**Method.** Four replicas and the generator shared three cores of a busy machine: 200,000 keys, 1,500 gets and 50 transactions of 60 puts a second, for 45 s. A build that logs
each checkpoint's start and end, `GODEBUG=gctrace=1` and the harness's history classify each read. Reads that overlap a collection are counted apart. Only ratios within a run compare.

**Profile.** A checkpoint took 0.36 s of CPU time within 2 s, every 10 s. In a run with single puts, scans for splits and for the scrub made 376 of 1,669 MB of allocations.

| Change | p99 during a checkpoint / of the others, ms | Ratio |
|---|---|---|
| None | 57.8 / 18.8, 67.6 / 17.1, 14.8 / 5.2 | 3.1, 3.9, 2.8 |
| Those scans reuse their buffers | 63.6 / 18.1, 78.2 / 20.6 | 3.5, 3.8 |
| And pauses of 3 ms instead of 0.25 | 43.8 / 16.7 | 2.6 |
| And pauses of 6 ms, also in the sweep and before the first chunk | 33.6 / 17.3, 6.5 / 4.3, 5.4 / 3.5 | 1.9, 1.5, 1.5 |

**Wrong guess.** Fewer allocations changed neither the ratio nor, within these short runs, the number of collections. The checkpoint's CPU time was the cause.

**Cost.** A checkpoint is durable after 4.7 s instead of 1.6, so a restart replays up to a third of an interval more. Half of all reads now overlap one, instead of a sixth.

**Open.** Reads that overlap a collection are about 1% of all, and have 2 to 7 times the others' p99. The largest remaining allocations are received frames (27%), overlays (14%) and index leaves (8%).
