# A member that answers rows in loops

## Problem

The old front end ran every frame as a job on a connection with a stream, and defended itself by pausing that stream: windows, read delays, pacing and blocked writes.
Independent requests have no stream to pause, and a row with one get should cost about 3 µs.

## Decisions

**One request object for every stage.** The first sketch copied rows into an arena, and cloned a row when it had to outlive its turn. An eighth of reads are held or updated, so that clone would have been a second main path.
A request now comes from its loop's free list with a buffer of 512 bytes, and is a queue entry, a held read, a job and a write's waiter in turn. It always ends on its loop.
The price is that nothing may retain its buffer: writes and controls are copied, and the tests clear every free buffer after each turn.

**Estimated cost instead of a clock.** A turn ends after an estimated 2 ms: 1 µs per row and per read, 1 ns per byte, plus the evaluation's own count of work. The estimate is low by a factor of up to two (see below).

**Who pays for what a gateway can cause.** The first plan kept the old bitmap of paid reads in each slot's record. It fails, because a later round can arrive before the first has been evaluated.
Later rounds now draw on a rate and a memory quota of the link's company. That raised a second problem: a gateway can exhaust those, or name a block that never comes, and would so obtain tagged refusals with which to fail a host's request.
So later rounds and updates carry no refusal at all, and the quotas of links cause only rejections.

**The member's load.** One maximum per company over all waits would let one flooding workload keep its whole company's hosts at a bad gateway. Waits for workers therefore count per account.
Waits for a block, and for a link that is not read, do not count, since a host or a gateway chooses them.

**Eviction without a list.** An exact LRU list would need a shared lock at every read. A session keeps only the time of its last use. A full quota scans the company's channels once and evicts the oldest sixteenth.
That replaces the old shortage state for revoked identities too: the scan closes their channels first.

**Bindings per channel.** A server-wide version of the key set was considered, and needed a history of sets. A version per channel needs nothing else. A row whose channel lacks the current binding goes to a worker first,
so an unannounced rotation costs 10,000 pairs of signatures there and none on a loop.

**Writes beyond a quota are refused.** The old path blocked them, because members that refuse different subsets give few quorums. A write that any member has queued still executes, and its repetition finds the result in the cache.
Whether bursts of large writes need more is not measured.

## Found by review and by mutants

- A request of a 255 KiB get and a read of watches left the loop with its partial results, and paid only for its 1 KiB row. One identity could have queued 14,000 of them. The partial answer and the notice are now charged.
- A bulk read that was held for a hand-over went from loop to worker and back without pause, because its block was already executed. It now waits for the next change of the state.
- Writes without a channel shared their memory with new hosts' proofs, so eight large ones could have kept those out.
- Three of 18 mutants were not detected at first. One test's cases shared a channel, so an earlier case had bound the host key. In another, the read that should wait for a proof waited for its binding anyway. The third failed its test for another reason.

## Measurements

`BenchmarkGetRow`: 10,000 channels of one identity, 64 rows per turn, values of 256 bytes, one row in seven with the result, and no socket or audit log. The machine had about three runnable threads per core,
so the last two rows are CPU time from a profile, in three runs each.

| Case | Per row | Allocations |
|---|---|---|
| One key (one run, wall time) | 1.9 µs | 0 |
| 100,000 keys, uniform, without prefetching | 5.3, 5.7, 6.5 µs | 0 |
| The same, prefetching 32 reads | 4.5, 4.5, 4.8 µs | 0 |

That misses the 3 µs. Of 4.5 µs, the evaluation takes 1.5, prefetching 1.0 with the misses on channel and session, and the statement's digest and tag 0.4.

A channel with 20 sessions takes 8.2 KB, against an aim of 4 KiB. The channel and its table are 1.9 KB. The rest is one `Reader` of 312 bytes per session, which copies the identity to spare a read two cache misses.
