# The missed targets: profile, limit and attempts

The figures are in [64](0064-final-figures.md) and [88](../network/0088-wide-area-network.md). This entry joins each miss to its profile, the limit that
binds, and the committed attempts, whose numbers are in the linked entries.

## The profile of `rivenmoor`

One replica at 33,000 op/s with 2,000,000 keys (0e070b4, 2.1 cores in the profile). No entry is above a quarter.

| Part | Share | Mostly |
|---|---|---|
| Answering other relays | 22% | Sockets and lookups, half each |
| The node's loop | 20% | Signatures of votes 9%, sending votes 5% |
| Completing its own relayed reads | 11% | Replies to clients |
| Client connections | 10% | Reading sockets |
| Admitting writes | 9% | Signatures 7% |
| Execution; checkpoints | 5%; 4% | Cache misses |
| Replies to writes; the WAL | 4%; 4% | System calls |
| Across all of these: system calls | 32% | About 10 packets per operation on the machine |

## By target

| Target | The limit that binds | Attempts |
|---|---|---|
| T2, read p99 against etcd | Four hops, each a wake-up on a replica that is 80% busy. Direct reads have two, but saturate the generator | The relay's rewrite ([76](../request-path/0076-cheaper-relayed-reads.md)); more processors, replacing late members, a spare member, spaced batches ([77](../request-path/0077-read-latency.md)) |
| T3, write p99 | A read (1 ms), the wait for a block (1.5 ms on average), two syncs (0.9 ms) and five message delays with their signatures, where etcd has one sync and no read | No sync of the decision, the early proposal, handling events in place, and three spacings ([62](../consensus/0062-write-path.md)); paced checkpoint writes ([70](../storage/0070-state-store.md)) |
| T4, capacity | Replicas and generator together fill the machine. A write costs a client over 200 µs, and is a tenth of the load | The state store ([70](../storage/0070-state-store.md)); reads without allocation and cached digests ([74](../storage/0074-read-evaluation.md)); batched socket writes ([79](../network/0079-cost-per-message.md)); reused messages ([77](../request-path/0077-read-latency.md)) |
| T5, and T6's burst of writes | Every replica verifies every signature: 23 to 38 µs of about 77 per write. Twice etcd's rate would need all three cores for that alone | Batch verification ([61](../consensus/0061-signature-verification.md)); the arena overlay, packed records and cached signers ([73](../storage/0073-overlay-and-checkpoints.md)); cheaper audit frames ([75](../audit/0075-audit-cost.md)) |
| T7, CPU | Messages: batches shrink when a replica has time, so its CPU use hardly falls. With one core each, replicas served 60,000 op/s from 16 hosts | Spaced batches and fewer relays, 0.3 cores each, and reverted for their latency ([77](../request-path/0077-read-latency.md)); wider spacing of blocks, 0.3 cores with writes alone ([62](../consensus/0062-write-path.md)); raw system calls ([79](../network/0079-cost-per-message.md)) |
| T9, restart of the whole cluster | The backlog of the outage drains only with the spare capacity, which is a third of the rate | Cached chains, host keys, bounded session checks and resumption tokens ([81](../network/0081-reconnect-storms.md)) |
| T10 above 2,000 op/s | Packets on tunnelled machines, and a lost packet that delays its whole connection | Five, in [88](../network/0088-wide-area-network.md) |
| T1 | A fault makes many hosts ask more members at once, and the generator and replicas have a fifth of their CPU time to spare | Announced bindings ([80](../membership/0080-rotation-under-load.md)); five changes of the relay ([78](../request-path/0078-read-faults-and-overload.md)); skipping a silent successor ([62](../consensus/0062-write-path.md)) |

The two changes to the write path's syncs were not timed apart from each other or from batch verification. Their gain, one sync of about
0.45 ms each, is computed from the disk's figures.

## What to try next

- A budget for a host's retries, so that an overload ends without refusals ([89](0089-separate-machine-runs.md)).
- Relaying writes. With 1,000 hosts a write is 14 packets at its client, and a read is two.
- The execution signature with COMMIT, for T3 and T10.
- Keeping a value apart from its key's record. An overwritten value is written a second time, as a version.
