# 178. Page faults, and the dips of a saturated run

## Problem

After [123](0123-checkpoint-pace.md), a saturated run of writes still varied by a factor of two from second to second, and
stopped once for about 300 ms. The profile blamed plain stores: the first write to an arena block, `growslice`, and an uncontended mutex.

## Cause

The test machines are virtual, and memory that a process frees loses its backing within seconds. Touching 512 MiB of huge pages took 3.7 ms per MiB, then 0.07 when
repeated at once, and 2.3 after a pause of 3 s. So one huge page stalls a thread for 5 to 7 ms, and a GiB of new heap or page cache costs 3 s of CPU.

- The heap grew to 1.5 GiB during the run, although collections were under 0.5% of the profile: overlays, blocks and caches have no pointers.
- The digest cache doubled with the state. Execution invalidates a random slot per put, so one block touched all of a new table of 96 MiB.
- The audit logs kept up to 2 GiB in the page cache, which nothing reads.

## Method

Four replicas of one core and a generator on an 8-core virtual machine. 200,000 keys, Zipf 0.99, 16 hosts, 2,048 outstanding requests for 20 s. *Writes* are 64
bytes; *mixed* is 10 reads per write of 512 bytes. **The same binary varied by up to 55% with its host's load**, so only runs at the same position in a column compare.

## Each change by itself

| Cumulative, alternating | Writes: µs per write | Longest stall, ms | Resident, MiB | Mixed: µs per operation |
|---|---|---|---|---|
| Before | 40.3, 30.6, 34.6 | 398, 288, 351 | 1,468 to 1,572 | 20.4, 19.7, 20.5 |
| Headroom of ten times the scanned bytes | 35.7, 25.1, 29.6 | 237, 328, 301 | 864 to 1,167 | 19.5, 18.3, 18.3 |
| Digest cache slots of 24 bytes, with the entries apart | 32.9, 28.0, 26.8 | 88, 97, 71 | 839 to 916 | 18.8, 19.4; the third run was lost |

Reusing the audit's buffers and dropping its pages was not timed alone. In the profiles, the change log's writer fell from 2.1 to 0.7% and its encoder from 3.3 to 2.8%.
The entries of the digest cache are also allocated on demand, which saves a restored replica 0.3 s of clearing.

## A fixed factor was wrong for long runs

It made collections more frequent for good, to save a cost that is paid once. With 2M keys the heap also stayed small while they were loaded, and grew only when 40,000 sessions
arrived. The headroom therefore now grows by the scanned bytes at each collection, up to the former limit.

`rivenmoor` with four unpinned replicas at 10,000 op/s for 45 s, one run each:

| Headroom | Resident at the start and the end, MiB | Read p99 / write p99, ms |
|---|---|---|
| Before | 1,748, 1,767 | 31 / 63 |
| Fixed factor | 1,113, 1,372 | 41 / 79 |
| **Growing** | 1,491, 1,517 | 16 / 35 |

Single runs do not establish the latencies. A second machine, which lost two cores to its host and was overloaded, showed the same growth for the first two rows.

## The second second

Throughput still dips. Thousands of writes in seconds 1 to 8 of three runs: 20, 20, 19, 35, 17, 21, 41, 37; 28, 16, 21, 34, 18, 18, 32, 32; and 30, 16, 24, 32, 18, 24, 28, 34.
The dips recur about every 100,000 writes, which is the checkpoint interval. All replicas hash at the same time, on the core that also executes, and the first
checkpoints also grow the heap. This follows from the period and the profiles; no trace confirms it.

## Not built

Touching the whole heap at start, as the harness does for etcd and the generator. It would move more of this cost out of short runs, but every idle replica would
hold 1.5 GiB. Clearing fresh pages, for the heap and the page cache, is still 8% of the run of writes and 3% of the mixed one.
