# 195. A review of the faster execution, checkpoints and staging

## Problem

The changes of [178](../storage/0178-page-faults.md), [179](../storage/0179-checkpoints-by-chunk.md) and [180](../storage/0180-parallel-staging.md) must change no result. A reviewer who wrote none of them
compared them with 99e1f98. Only a failing test counted as a defect.

## The one defect

The store had one flag for writes that wait for disk space. Since four ranges are staged at a time, one that succeeded cleared the flag while another still waited. The health
report then missed a full disk until the next retry, 50 ms later. The flag is now a count (`TestDiskStaysFullWhileAnyStagedRangeWaits`).

## The assembly is removed

The SSE2 addition of lattice elements (f491416) was hand-written assembly, and the system is written in Go. One addition of 2,048 bytes, three runs on an 8-core virtual machine:

| Variant | ns |
|---|---|
| SSE2 | 72 to 74 |
| Lane by lane | 930 to 1,090 |
| Four lanes per 64-bit word, as before | 384 to 391 |
| **The same, unrolled four times** | 272 to 282 |
| Deferred carries in an accumulator of twice the size, without the final reduction | 237 to 267 |

The last needs a second representation and a reduction per chunk, to save about 25 ns.

The loss in `BenchmarkMachine` with `-benchtime 600000x -keys 200000 -value-bytes 64`, alternating:

| A checkpoint's µs per put | SSE2 | Go |
|---|---|---|
| Single puts | 5.1, 4.9, 5.4 | 5.7, 5.9, 5.9 |
| Transactions | 7.2, 7.8, 7.5 | 7.3, 8.9, 9.0 |

That is about 0.7 µs per single put, or 2% of the 30 to 36 µs per write in 179. No cluster was timed.

## What held

| Subject | Test |
|---|---|
| Results, audit chains, answers, records and state digests equal those of 99e1f98 | `TestReplicasAgreeOnRandomLog` on both commits, 100 logs of about 4,800 requests, half under the original rules. They include all key operations, grants, blocks, revocations, data keys, repeated and damaged requests, failed transactions and the limit of versions |
| A replica that restarts or restores a snapshot agrees | The same logs. The test fails if a present record is declared absent |
| The decoder of a single put | 120,000 fuzz inputs; the seeds include non-canonical encodings on both sides of the size check, and the densest put of 2 MiB |
| The lattice sum | The Go version against a lane-by-lane reference, and in the digests above. `heptad` builds for arm64, but was not run there |
| The digest cache | Keys with equal slot and tag, and concurrent allocation of entries |
| The change cache | 300 concurrent pages at ten sequence numbers, a third for a denied reader, equal those of an empty cache |
| Parallel staging | A power cut and an I/O error at every operation, with a commit, a discard, an erasure pass and a preload in between |
| Checkpoints and a lying snapshot source | The existing tests of power cuts, failed syncs and altered chunks, and 130,000 fuzzed chunks |
| The audit log's buffers | Frames that stay queued while the buffers are reused still verify |

The tests of `mvcc`, `kvstore` and `auditlog`, and those above of `state`, also pass with `-race`. The WAL did not change.

## Not covered

The logs hold no membership commands, frames of writes, repairs of wraps, wrapping keys or registrations. They also reach none of the three rules that changed on purpose:
the limit on decoding namespaces, free revocations, and the postponed split of a chunk. The last changes no record, but can change a state digest, so a build before 22d6b6d
must not share a cluster with a later one under the new rules. No such build was released.

## Wrong guess

The decoder of a single put skips the check of the decoded size, so it seemed that it would accept overlong varints which that check refuses. The check accepts them too,
and a put needs more than 4 MiB to exceed its limit, which is twice the largest request.
