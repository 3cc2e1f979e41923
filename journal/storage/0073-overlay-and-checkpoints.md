# 73. The cost of a put: overlay, records and checkpoints

## Problem

At 27,000 writes a second on three cores, a put's 75 µs of execution and 33 µs of checkpoint would take the whole replica. Outside the
store, half of execution was the copy-on-write B-tree, and a put left up to five records, two of which were deleted again minutes later.

## Method

`go test ./internal/state -run '^$' -bench Machine -benchtime 300000x -cpu 3`, with `GOGC=200`: 300,000 keys with a Zipf distribution, 70
namespaces, 10,000 signers, the value sizes of `rivenmoor`, 30 puts per block, and outcomes and changes that expire throughout. The
figures are profiled CPU time per put. **Each is one run on a shared, busy virtual machine**, and the same binary varied by up to 40%
between runs, so a difference below 2 µs between two rows of the first table is only indicative. The allocation counts are exact, and include those that build, decode and prove the request.

## Each change by itself

| Commit | Execute, µs: all / outside the store | Checkpoint: all / outside the store | Admit | Allocations |
|---|---|---|---|---|
| Start, on Pebble | 74.8 / 41.8 | 33.0 / 16.4 | 4.4 | 189 |
| Keep uncheckpointed writes in an arena with a hash index | 41.9 / 20.0 | 39.4 / 21.7 | 4.6 | 108 |
| (The store of [70](0070-state-store.md)) | 23.9 / 16.9 | 39.5 / 20.8 | 3.6 | 104 |
| Pace checkpoints, and read their old values into one buffer | 22.9 / 14.1 | 32.6 / 15.6 | 5.6 | 96 |
| Answer a get without allocating (execution shares the code) | 19.8 / 11.8 | 32.5 / 15.5 | 4.6 | 78 |
| Cache decoded signer records | 17.3 / 10.7 | 32.9 / 15.6 | 1.0 | 60 |
| Pack a block's outcomes into records of 4 KiB | 13.3 / 9.2 | 24.3 / 11.0 | 1.0 | 54 |
| Pack a block's changes of all namespaces into records of 4 KiB | 11.0 / 7.7 | 17.9 / 6.4 | 1.0 | 52 |

These three ran at the same time as each other, on a busier machine:

| Commit | Execute | Checkpoint | Result tree and proof | Allocations |
|---|---|---|---|---|
| The last row above | 15.4 / 10.9 | 21.6 / 7.5 | 2.1 | 52 |
| Build result trees in one array; Derive the last piece of a split chunk by subtraction; Reuse the memory of results and audit entries | 15.0 / 9.9 | 19.4 / 7.2 | 0.7 | 30 |
| With the invalidation of the digest cache ([74](0074-read-evaluation.md)) | 16.1 / 11.1 | 19.7 / 7.5 | 0.6 | 30 |

The three commits of the middle row each change another column. "Split a chunk with the checkpoint's sorted writes" removes code that took 0.9 µs per put
in a replica's profile; it was not timed again. Decoding a request takes 2 µs beside its signature, and was left alone.

## Decisions

**The overlay.**

| Option | Why, or why not |
|---|---|
| Copy-on-write B-tree | A node copied per level and write: 5 µs per record, and every node is a pointer for the collector |
| Skip list in an arena (not built) | Every write pays for order, though few tables are ever scanned |
| **Arena with a hash index** | A version is a position. A transaction rolls back through an undo log, so it needs no buffer of its own |

A scan orders the keys of its table on demand. The first list after many writes therefore pays for all of them. The arena keeps superseded and
rolled-back writes until the checkpoint, so a block now counts toward the next checkpoint with at least a quarter of the bytes that it writes.

**Packed records.** A record costs a lookup, an index entry and a lattice element, once when it is written and once when it is deleted. Outcomes and
changes are therefore packed per block, and indexes in memory find them. The digest covers the same facts as before. The indexes decide
no result: the outcome index yields candidates that are checked against the record, and the change index is exact for the blocks that it covers. A record ends at
4 KiB, so a repeated request or an old cursor never reads a whole large block. One record per session was rejected by counting: at one write per
session and checkpoint it needs as many lattice elements as before.

**Pacing.** A checkpoint sleeps after every 250 µs of work. `runtime.Gosched` is not enough in principle, because the scheduler takes the goroutine back from
the global queue before it polls the network.

## In a cluster

Seven replicas of three cores, one run each, profile of one replica.

| Workload | Execute per put | Checkpoint per put | Both, of the replica's CPU | Request signatures |
|---|---|---|---|---|
| 25,000 writes/s of 64 bytes, 100,000 keys | 13 µs | 8 µs | 22% | 35% |
| 80,000 op/s at 10:1, 512 bytes, 200,000 keys | 15 µs | 16 µs | 10% | 19%, with decoding |

| 33,000 op/s, 100,000 keys, three checkpoints in 17 s | Read p50 / p99 | Write p50 / p99 | The generator's lag p99 |
|---|---|---|---|
| Without the pause | 1.5 / 12.8 ms | 8.0 / 37.5 ms | 0.8 ms |
| With it | 1.5 / 26.1 ms | 7.8 / 42.8 ms | 12.8 ms, from a collection |

So **no gain from pacing is shown**. The generator's collection spoils the second run, and in both the worst seconds for reads are among the first five. The pause stays
because it bounds what a checkpoint can do to a core, at no measurable cost in CPU (68.9 and 69.0 µs per operation).

## Wrong guesses

- The lattice was expected to need assembly. BLAKE3 and the lane additions are 1 µs per put; SHA-256 over old and new values, and sorting, cost more.
- Removing allocations was expected to finish the job. The profile that remains is flat, and its top entries are single loads that miss the
  cache: one probe of the outcome index takes 0.9 µs, and the first access to a signer's identity 0.6 µs.

## Not done

The aims of 6 µs for execution and 5 µs for the checkpoint are missed. The next steps, with estimates from the profile:

- A pass that touches each request's signer, outcome slot and key before execution, so that their cache misses overlap: up to 3 µs.
- Keeping the old value that execution read, for the checkpoint: 1 µs.
- An overwritten value of up to 2 KiB is still hashed and written a second time, as a version record. Keeping values apart from key records would halve that, for a
  second record per key and about four times the index memory.

The time to rebuild the outcome index at start was not measured. It reads the outcomes of the last two to seven minutes.
