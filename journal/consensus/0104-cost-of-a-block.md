# The cost of a block, and of an idle cluster

## Where a block's time goes

A backup at 150 writes/s, each in its own block, by `perf` on a machine that was busy with other work:

| Share | |
|---|---|
| 30% | Go's scheduler and `sysmon` |
| 15% | Verifying eight votes |
| 10% each | Sending 12 frames; receiving 12; two WAL syncs |
| 2% each | Signing; execution |

## One sync for a COMMIT and the next PREPARE: rejected

Commit 01c7ed5 holds a lock's sync back while requests wait, until the next proposal arrives. It is safe because it only delays a sync: the COMMIT still
follows its lock's. Simulator, seven replicas, 3,000 writes/s, 0.1 ms one way:

| Sync | Shared | Spacing | Blocks/s | Syncs/s | p50 | p99 |
|---|---|---|---|---|---|---|
| 0.2 ms | no | 3 ms | 327 | 670 | 3.4 ms | 5.0 ms |
| | no | 2 ms | 480 | 977 | 2.9 | 4.2 |
| | no | 1.5 ms | 632 | 1,285 | 2.6 | 3.5 |
| | yes | 3 ms | 322 | 355 | 5.9 | 7.6 |
| | yes | 1.5 ms | 627 | 725 | 3.6 | 4.7 |
| | yes | 1 ms | 920 | 1,020 | 2.9 | 3.9 |
| 1 ms | no | 3 ms | 322 | 625 | 5.2 | 7.0 |
| | no | 2 ms | 442 | 785 | 5.5 | 8.1 |
| | yes | 2 ms | 477 | 485 | 5.9 | 8.1 |
| | yes | 1.5 ms | 532 | 567 | 5.6 | 8.6 |

Frames follow syncs. Sharing halves both per block, but a commit then waits for the next block. At equal syncs per second the latency is about the same, with twice
the blocks to sign and verify. Where the disk is slow, group commit already shares syncs. A spacing of 2 ms gains 0.8 ms at p99 on a fast disk for half as
many blocks again, and loses on a slow one, so it stays at 3 ms.

## Running the node on the receiving goroutine: rejected

A vote or a completed sync ran the node's step at once if the node was idle, to save a wake-up. A replica's CPU per write, three alternating runs, all replicas
on four cores: 2,344, 2,358 and 2,347 µs without it, and 2,415, 2,349 and 2,262 with it, at 150 writes/s; 421, 425 and 425 against 425, 425 and 434 at
1,000. With cores to spare it may do better, which was not measured.

## An idle cluster

Ten empty blocks and 20 statuses a second, and keepalives every 200 ms, were all its work. It now makes an empty block every second, or when a timer
is due so that values expire as promptly as before. Statuses are 250 ms apart after a second without requests, and keepalives 500 ms.

| `heptad dev`, 10 s, one run each | Replicas | Issuers | Growth of both |
|---|---|---|---|
| Before | 0.66 cores | 0.11 cores | 28 MiB |
| After | 0.18 | 0.05 | 5 MiB |

The three changes were timed together. The first write to a dead primary still starts the same 100 ms timer.
