# A gateway asks only a quorum of busy members

## Problem

In `mixed` from 16 hosts, an operation cost a replica 16 to 18 µs, against 14.7 on the path of streams ([2996](../performance/2996-both-paths-again.md)). Nobody had profiled that.

I expected tags, digests or allocation. A profile of all seven replicas on four cores (`perf record -g`, 4,096 callers, 11,600 op/s) has no large item:

| Part of a replica | % |
|---|---|
| Loops: evaluating reads / prefetching / statements' digests and tags / links / the rest | 9 / 3 / 2 / 4 / 6 |
| Embedded gateway, over half of it TLS and system calls | 8 |
| Audit log. A quarter is a Huffman table per frame, which does not grow with the rate | 8 |
| Writes: admission / consensus with its log and links / execution / checkpoints | 6 / 19 / 5 / 10 |
| Go's scheduler and monitor thread | 10 |
| Allocation, which the rows above include | Under 5 |

The difference was in the code instead. **A host of the old path asked only q members once they reported a queue, and the gateway asked all seven.** So seven members had the capacity of one, and the old path that of 1.4.

## Design

The rule is Q5 in [request-path.md](../../docs/internals/request-path.md). Asking every member was meant to keep a fault from changing the load. Now a fault can raise it, but only to what it always was before.

| Choice | Option | Outcome |
|---|---|---|
| When | A request has eight reads, or members report a saturation | Replaced. Hosts need not send large batches at saturation, and a member does not report the wait for its socket or processor |
| | Latency is 2 ms above the round trip, and 16 reads are open | Chosen. A sequential caller keeps all members, and so never sees one's pause |
| | Across sites too | Rejected on paper. A second round there makes a read late, and the full-size runs suffer from stalls more than from the rate |
| Whom | The source, and the members with the fewest open reads | Chosen. A member that stalls collects open reads, so it is left before any timeout |
| After a late request | Ask all for 250 ms | Replaced. On a busy machine that switched the rule off most of the time |
| | Omit first the members that the decisions lacked | Chosen. With 250 ms, two members that were wrong on one read widened 26 of 200 requests, so it is 500 |

## Gain

**The case of 2996 needs 32 cores, and I have not run it.** These runs put all replicas and three hosts on four cores of a machine with a load average above 100. Each cell has three alternating runs of `heptad-harness run --closed-loop`, in their order. "Off" is the same commit with `canOmitMembers` false.

| Load | | Off | On | Streams |
|---|---|---|---|---|
| Gets, 768 callers | A replica's µs per operation | 10.0, 7.9, 10.4 | 9.2, 6.5, 7.0 | 9.0, 11.1, 10.2 |
| | Thousand reads in 6 s | 239, 299, 242 | 249, 314, 316 | 257, 220, 229 |
| 100 gets per put, 512 callers | µs | 23.7, 23.7, 24.8 | 25.7, 21.0, 22.9 | 23.9, 23.0, 26.1 |
| 10 gets per put, 384 callers | µs | 45.0, 55.5, 48.0 | 50.0, 55.7, 51.9 | 40.3, 45.1, 40.8 |
| | Thousand reads in 12 s | 111, 89, 98 | 97, 84, 86 | 120, 100, 110 |

**It gains 8 to 33% without writes, and lost 6 to 13% of the throughput with the mix of `mixed`.** There the loops were only 18% of a replica, because blocks were small and consensus took the rest, and the runs with the rule had more steal.
The rule has a real cost beside writes, too. Five of five must agree, so a read of a key that is being written waits until the slowest has executed the highest floor.
At a fixed 7,000 op/s of that mix, the loops' samples fell by only 5 and 7%, and the audit log's by 13 and 14%.

In the assembler's model, at 1.2 times a member's capacity, 84% of the reads are answered within 100 ms without the rule, and over 99% with it.

A later round prefetched every read of its request. It now covers only the selected ones: `BenchmarkBatchWithLaterRound` went from 78, 68, 68 and 67 µs to 72, 58, 62 and 74, which is within the noise. Sizing the statements' buffer in advance changed nothing, and is dropped.

## What stands in the way of 8 µs

A put costs about 37 µs at saturation, which is 3.4 per operation of `mixed`. A get costs 6.5 to 9 µs with its gateway on four shared cores. Of the 4 µs that a get in a batch takes in its loop when its digest is not cached, the statement's digest and tag are 8%, and no other function has more than a tenth.
One tag for a whole batch would save at most that 8%, and would make one changing key fail the batch's quorum.
