# A get is a lookup

## Problem

At 5,000,000 keys and 200,000 sessions, evaluation was a replica's largest cost. The target was 1.5 µs per get with its audit record, and no allocation. **A get no longer allocates, but its time only fell by about 40%, and misses the target:** 3.1 to 5.0 µs on an overloaded machine. No run was on an idle one.

## Method

`go test ./internal/core/evaluation -run '^$' -bench Fleet -benchtime 150000x -keys 5000000 -state-directory DIRECTORY` has the namespaces, grants, value sizes and Zipf distribution of `consortium`, on a disk.
It evaluates batches of 50, and executes a block of 20 puts after every 500 reads. The figures are the evaluating thread's CPU time in µs, with the audit record's buffering and without its encoding.
The machine (32 virtual cores of an AMD EPYC) had a load average of 50 to 200, which slows cache misses most. One miss took about 350 ns in the profiles.

| Query | Before, three runs | After, alternating | After, at a load of 200 |
|---|---|---|---|
| Get, digest | 7.4, 5.8, 4.3 | 3.1, 3.4, 4.1 | 5.0 |
| The same again, without `Prefetch` | 6.4, 6.6, 6.9 | 4.2, 3.8, 6.8 | 6.6 |
| The first 100,000 after a start | 17.1, 12.7, 11.9 | 9.9, 7.9, 10.6 | 16.1 |
| The first 100,000 after a revocation in each company | 11.5, 11.2, 12.5 | 4.7, 3.4, 7.1 | 6.8 |
| Get, with the value | 12.3, 9.5, 9.3 | 6.5, 6.6, 9.5 | 9.9 |
| Key check | 5.0, 4.6, 4.3 | 2.4, 2.2, 3.4 | 3.0 |
| Commitment | 9.9, 9.6, 9.4 | 4.1, 3.8, 4.9 | 5.6 |
| Wraps | 17.7, 12.5, 17.1 | 8.2, 9.2, 13.5 | 15.1 |

"Before" is 6500afb0, which has no prefetch, so its first two rows show the noise. The end of the third run after the change overlapped with the start of another benchmark.
One pair with 2,000,000 reads, at a load of about 160, gave 7.8 and 4.4 µs. The audit encoder took 1.9 and 1.4 µs more per read on its own goroutine, with equal work except for the IDs of 2341.
A uniform choice of keys took 8.3 µs before and 7.4 near the end, in single runs under different loads.

## Changes, in their order

| Change | Gain by itself |
|---|---|
| One view per batch; the session's admission in its `Reader`; a digest slot of 128 bytes without pointers, instead of a slot and an entry; no hash of a value whose digest is cached | A get 5.6 to 5.3 µs, with the value 9.5 to 8.1, in one run each. Not measured apart |
| The revocation of an ID keeps the cached scopes and admissions. Each entry compares itself with the last 64 revocations at its next use | The reads after a revocation cost 5.3 µs more than others before, and 2.5 more after, in the same runs. In the table it is 4.2 to 8.2 and 0 to 2.9 |
| Flat tables of scopes and principals, and the identity inside the `Reader` | Not measured apart. With the first row, they are the table's second row |
| `Prefetch`: five stages, each of which starts one miss for 32 reads | 0.4 to 2.7 µs, the difference of the table's first two rows |
| A cache of the records of data keys and wraps | With the prefetch, the table's last two rows. Those queries still allocate |

## Wrong guesses

- **That locks, allocations and repeated decoding were the cost.** Removing them gained 5%. The profile after that was cache misses in about ten dependent steps: the session, its identity, the digest, the scope's entry, its record, and four steps of a Go map of principals.
- **That a prefetch may simply read.** The existing one loaded bytes of the overlay, which is safe only for execution. A test of concurrent readers under the race detector found that. `base/cpucache` first issued the instruction, which reads no value and does not wait. That needed assembly, so it now reads one byte per line in Go, hidden from the race detector, and discards it.
- **A decision cached per session and namespace** was the plan, and was not built. There are 10,000,000 such pairs, and in this workload each is read once in 100 s. An entry would be a cache miss that replaces two, and each grant would have to find its entries.

## Why the caches cannot be stale

A digest holds from its key's last change until a block invalidates its slot. A scope or a data key's record holds between two states if no block that either lacks has written its hash. An admission holds unless a later revocation names the ID, and any other change of access starts a new access cache.
W7, O8 and the certificate's expiry are not cached. Execution shares the scopes, so a wrong entry would make replicas diverge. Three cases needed care:

1. A revocation of the executing block can be rolled back, and the next one then has the same count. So nothing is stored under that count before the block is complete.
2. A scope with an unsaved invalidation takes its last change from its company's record, which every revocation moves.
3. The `revocationNumber` of a prefix without inner scopes depends on others' revocations, so such a scope is always loaded again.

`TestCachedReadsMatchUncachedOnRandomLog` compares answers, results and checkpoint digests with a machine without caches. It passed 60 seeds. Each of nine mutations of the validity checks failed it: eight on all four default seeds, and one on two. Case 3 has no mutation.

## What remains

By the last profile of a get: waiting for prefetches is 23%, authorization with warm caches 18%, the store's index 13%, and records that must be read and hashed 14%.
The last are recently written keys, and values in a blob record, whose digest no summary holds: a summary sees one record. So a cold digest of such a value still reads it.
Each read also hashes its key and its namespace twice, once for the prefetch. Carrying the prefetch's findings into the evaluation would save that, but the prefetch would then have to be correct.
