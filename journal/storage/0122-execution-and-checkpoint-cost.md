# 122. The cost of a put in execution and checkpoints, second round

## Problem

100,000 writes a second on three cores leave 12 µs for execution, checkpoints, the audit and collections together, and 6 µs for the serial lane.

## Method

`go test ./internal/state -run '^$' -bench 'Machine/Put$' -benchtime 1000000x -keys 200000 -value-bytes 64`: the real store and audit log, Zipf keys,
10,000 signers, 300 puts per block, and thread CPU time per step. It leaves out the WAL and the audit's encoder (about 1 µs).

**The machine's load average was 45 to 95 on 32 cores throughout**, and one cache miss took up to 400 ns. The same binary varied by 50% over
half an hour. So the variants of a row ran at the same time, one core each, and only figures within a row compare. Rules were added to
execution meanwhile, which the final figures include.

## Each change by itself

One run each, in µs per put.

| Change | Execution | Checkpoint | Disk bytes | Note |
|---|---|---|---|---|
| Search the key index without visiting other children | 14.7 to 14.5 | 12.1 to 12.7 | | Within the noise. In the profiles, the search fell from 2.3 to 1.5 |
| Sort a checkpoint's keys by their abbreviations | | 12.7 to 12.4 | | Within the noise. In the profiles, 1.9 to 1.35 |
| Read busy keys from the last checkpoint's overlay | 14.5 to 12.8 | 12.4 to 11.9 | | One more overlay in memory |
| Prune the oldest version without reading it | 13.6 to 12.0 | 11.5 to 11.7 | 454 to 460 | A new rule: the key's record lists 16 lengths |
| Checkpoints every 32 MiB instead of 16 | | 11.5 to 8.8 | 459 to 407 | 64 MiB gave 8.3 and 352, for twice the memory and replay |
| Write while hashing ([123](0123-checkpoint-pace.md)), and sweep by freed bytes only | | 9.1 to 9.1 | 407 to 389 | It gains wall time, not CPU |
| Overlap the cache misses of 32 writes (two runs) | 9.5, 10.9 to 8.6, 8.5 | 8.1, 8.9 to 7.9, 8.1 | | Go has no prefetch instruction, so loops of plain loads do it |
| Cache the digests of four times as many keys | A get of 2M keys: 5.0 to 3.7 | | | 72 MiB more. At 200,000 keys 2.4, 1.6 to 1.3 - 2.1 |

## Together

| Workload | Execution | Checkpoint | Collections | Disk bytes | Get |
|---|---|---|---|---|---|
| 200,000 keys of 64 bytes, Zipf: before, three runs | 9.8, 11.0, 11.6 | 8.2, 8.8, 9.5 | 0.1 | 454 | |
| After | 6.4, 8.4, 8.6 | 6.0, 7.1, 7.6 | 0.2 to 0.3 | 377 | |
| 2M keys of `rivenmoor` sizes, Zipf: before, two runs | 14.2, 16.6 | 17.3, 19.6 | 0.3, 0.6 | 1,317 | 3.1, 4.1 |
| After (the second without the larger cache) | 10.8, 13.1 | 15.8, 18.4 | 0.9, 1.4 | 924 | 2.6, 4.8 |
| The same, uniform: before | 13.3, 18.3 | 22.4, 30.5 | 0.3, 0.9 | 1,903 | 8.2, 10.7 |
| After | 11.9, 17.5 | 24.3, 32.3 | 0.8, 2.0 | 1,274 | 5.9, 12.1 |

The budget is missed: 12.6 µs in the quietest run, without the audit's encoder. Uniform checkpoints became 6 to 9% dearer, for a third fewer bytes.
Both profiles are now flat. The largest parts of execution are SHA-256 (1.1 µs: two audit chains, the outcome's ID and the operations), inserting
into the overlay (0.7) and the one read of the store (0.5); those of a checkpoint are the lattice (about 30%) and the sort (20%).

## Writing a value once

A value went to the WAL, to the store in its key's record, and again as a version. A version's record is byte for byte a field of the
key's former record, so the store's index now points into that record. No format or rule changes: the state suggests the move, and the checkpoint
compares the bytes. It costs a probe and an index search, about as much as writing 256 bytes, so shorter versions are still copied. This and the
longer interval explain the disk bytes of the 2M rows; they were not timed apart.

**The WAL's copy stays.** A key's record is not contiguous in a block, so a get would need two reads, and WAL files could be neither reused nor
dropped in order. By counting, it would save an eighth of the bytes for values of 64 bytes and a quarter for `rivenmoor`. With a WAL record of about
250 bytes, seven replicas write 4.4 kB per put of 64 bytes, so a shared disk of 359 MiB/s binds near 85,000 a second.

## Not built

- `mmap` for values would save `pread`, a third of a cold get. Its pages count as resident, and a major fault would hold a Go processor.
- Keeping the old record from execution for the checkpoint: about 2.5 µs for uniform keys and 0.4 for Zipf, but a copy on the serial lane.
- Overlapping the misses of a frame's reads, as for writes. A cached get spends more on authorization (0.5 µs) than on its slot (0.2).

## Wrong guesses

The index search and the sort were expected to gain 2 µs together, and their gain did not show above the noise. Avoiding a read of the store gained
more than making one faster, each time.
