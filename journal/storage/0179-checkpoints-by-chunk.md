# 179. The cost of a put in execution and checkpoints, third round

## Problem

Under a flood of transactions of 512 puts, a checkpoint took twice the CPU time of the execution that it covers, so execution waited for it. A replica also needed 31 µs per
single write, and the budget is 25.

## Method

`BenchmarkMachine` with `-benchtime 1500000x -keys 200000 -value-bytes 64`, on an 8-core virtual machine. `PutInTransactions` rewrites 32,768 keys, as the flood does.
The two sides of a row ran at the same time, three times; only figures within a row compare. Each is the mean in µs per put.

## Each change by itself

| Change | Step | Single puts, Zipf | Transactions |
|---|---|---|---|
| Add lattice elements with SSE2 (assembly, removed in [195](../reviews/0195-review-of-execution-and-storage.md)) | Checkpoint | 9.8 to 9.4 | 12.6 to 12.0 |
| A version's record is known to be new: no lookup, and no work if it is pruned in the same interval | Checkpoint | 9.4 to 8.1 | 12.0 to 11.9 |
| Partition the changes by chunk; sort, hash and write each part while it is in the CPU cache | Checkpoint | 7.3 to 6.6 | 9.1 to 6.9 |
| Compute the outcome's ID and the access once, decode a single put without allocating, and group the change log without sorting it | Execution | 9.1 to 8.3 | 6.4 to 6.1 |
| Overlap the cache misses of a transaction's puts | Execution | | 4.9 to 4.1 |

All later figures here include the first row, and are about 0.7 µs higher without it.

No result changes. The second row can postpone a chunk's split, which changes the state digest, so blocks of the original rules do not use it.

## The last attempts

| Attempt | Result |
|---|---|
| Keep the record that execution replaces, so that the checkpoint need not read it (f8fa07a, reverted) | Both steps: 11.9 to 11.7 for Zipf keys and 17.3 to 17.0 for uniform ones. About 1% of a write, for more memory |
| An array in front of the namespace cache, and checking names by words (7ad59a8, reverted) | Authorization stayed at 3.5 to 3.9% of a replica's profile |
| Hash a digest's parts from one buffer | 161, 202 and 330 ns to 155, 209 and 332 ns, for three lengths |

## In a cluster

The set-up of [178](0178-page-faults.md), alternating. *Before* is the same commit without the changes of 178 to 180; *after* has the fixed factor of headroom.

| | Before | After |
|---|---|---|
| Writes: a replica's µs per write | 45.3, 45.7, 43.0 | 30.2, 35.8, 35.2 |
| Writes: longest stall, ms | 432, 433, 299 | 93, 105, 94 |
| Mixed: µs per operation | 15.7, 18.3, 19.8 | 14.2, 17.3, 16.0 |

On a machine that lost 1.3 to 2.6 of its cores to its host, the gain was small or absent: 63.9, 57.5 and 58.8 µs before, 56.1, 57.2 and 59.6 after, and 55.6, 60.0 and 45.0 with the
growing headroom. The stalls there fell from 502-545 ms to 97-175.

The isolation suite's flood of transactions, with four unpinned replicas and 3,300 op/s of others. Here *after* has only the first, second and fourth change above, and those of 178:

| Others' p99, ms | Before | After |
|---|---|---|
| Get | 139, 104, 87 | 19, 21, 17 |
| Put | 122, 130, 167 | 79, 74, 67 |

On the machine that lost cores, both sides missed T13 with all changes: gets took 329-496 ms before and 77-133 after, and puts 404-649 and 208-270.

## What binds

| Share of a backup's CPU time | Writes | Mixed |
|---|---|---|
| Execution | 28% | 7% |
| Checkpoints | 19% | 5% |
| Evaluating reads | 3% | 20% |
| Audit logs | 3% | 6% |
| WAL | 4% | 4% |
| Collections | 2% | 2% |

No function of these takes more than a few percent. Across the whole replica, SHA-256 and BLAKE3 are 13% of a write and run on the processor's SHA and AVX-512 units; the released formats
fix what is hashed for the state and the audit. Page faults are 8% and `pread` is 2 to 3%. The other top entries are single loads that miss the CPU cache, so memory latency binds.

The WAL's copy of a value stays, for the reasons in [122](0122-execution-and-checkpoint-cost.md). A replica writes about 820 bytes per put of 64 bytes, and one copy of the
ciphertext is 112 of them.

## Wrong guesses

The sort looked like a matter of comparisons, and hashing like the floor of a checkpoint. But a checksum, a prefix comparison and the sort each missed the cache on the same key or value,
because every pass went over megabytes.
