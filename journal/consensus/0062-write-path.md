# The write path: syncs, spacing and failure detection

## Problem

A write took a read (S4), five message delays and four syncs in series: the primary's proposal, the backups' PREPARE, the lock and the
decision. On the test machine a sync is dear, and seven replicas share one disk:

| 4 KiB, seven writers | Syncs per second in all | p50 / p99 | CPU per sync |
|---|---|---|---|
| Buffered write, `fdatasync`, sync marker (the WAL) | 12,600 | 0.47 / 2.1 ms | 113 µs |
| Direct write, `fdatasync` | 18,600 | 0.34 / 0.9 ms | 68 µs |

At 500 blocks a second, three syncs per block took 83% of that capacity.

## No sync of the decision

The decision was synced so that a restarted replica never answers from a state before one that it has exposed. The block itself is safe
without it: q COMMITs stand for f+1 durable locks. So any durable upper bound on the exposed sequence number does, if a restarted replica
waits for it.

| Bound | Verdict |
|---|---|
| The highest PREPARE | Rejected: a new view resets it, and that record can be durable while the decision behind it is not |
| The highest logged block | Rejected: an outage leaves up to 64 blocks that never commit, and an idle cluster takes 6 s to pass them |
| **The lock, if it has the decision's view** | Chosen |

**Argument.** The replica exposes block B of view v only with a durable lock of view v at or above B. Any later lock is higher in view v,
or has a later view and so descends from B. After a restart the replica answers only once it has executed up to its lock, or a block that
a later view or epoch committed, which also descends from B. So its answers never go back, which is all that P2 needs of it. Its statements
to peers (C1) are about committed blocks, and stay true. M2 does need the barrier to be durable, so a block with membership commands is
still synced. The commit record is written with the next sync, and within 100 ms.

The cost: after a restart of the whole cluster, reads wait for one commit.

## The proposal leaves before the primary's sync

**Argument.** The sync kept a restarted primary from signing another block at the same sequence number. Now a durable proposal reserves the
next four numbers, and a restarted primary treats them as signed, so it proposes no more in that view. A prepare certificate still stands
for q-1 durable copies of the body, of which f are correct. C3's check for forgotten votes misses those four PREPAREs, but not their COMMITs
beyond the reservation, and the issuer's position is unaffected.

The simulator checks both rules at every message, and that no restarted replica serves below what it has exposed. Each has a mutant.

## Attempts

3,000 writes and 300 reads a second from 100 hosts, 4 s, three cores per replica, with the two changes above. Other work ran on two further
cores; the second of each pair was disturbed.

| Variant | Write p50 / p99 (ms) | Cores of the busiest replica |
|---|---|---|
| Blocks 2 ms apart | 4.6 / 8.4; 4.8 / 8.9 | 1.59; 1.64 |
| The same, events handled on the goroutine that has them | 4.7 / 8.8; 5.1 / 18 | 1.55; 1.57 |
| That, blocks 3 ms apart | 5.9 / 11 | 1.48 |
| That, blocks 4 ms apart | 6.8 / 19 | 1.28 |

So a block costs a replica about 1.1 ms of CPU, as much as a few writes. Saving the hand-off between goroutines gained 3% and no latency; it
is in the commit "Handle node events on the goroutine that has them", and was reverted. The spacing grows with the
replicas' disk and execution latency. It had grown with the round trip too, which cost 5 ms at a 50 ms round trip.

With the reads of `rivenmoor` beside the writes (200,000 keys, 12 s, three alternating runs on an otherwise idle machine whose host withheld
64, 11 and 190 CPU seconds), the wider spacing was no worse, so the least spacing is now 3 ms:

| Least spacing | Write p50 (ms) | Write p99 (ms) | Read p99 (ms) |
|---|---|---|---|
| 2 ms | 12.0; 7.5; 21.3 | 31; 17; 57 | 10.6; 6.2; 18.7 |
| 4 ms | 9.4; 8.2; 13.7 | 24; 16; 32 | 7.4; 5.5; 11.1 |

Two settings of the runtime, in the same way (10 s; the host withheld 15, 17 and 5 CPU seconds):

| Replica | Write p99 (ms) | Read p99 (ms) | Cores |
|---|---|---|---|
| Three processors on three cores | 36; 14; 16 | 17; 4.6; 5.4 | 2.20 to 2.33 |
| Four processors | 16; 15; 12 | 5.7; 4.7; 4.0 | 2.32 to 2.46 |
| Six processors, now the default ([77](../request-path/0077-read-latency.md)) | 12; 14; 13 | 3.5; 3.8; 5.4 | 2.40 to 2.42 |
| Three, built with a CPU profile | 24; 17; 14 | 11; 5.7; 4.9 | 2.20 to 2.23 |

Profile-guided optimization saved at most 3% of the CPU time, so no profile is kept.

## Overload

A replica's refusal of a write leaves its outcome unknown, and each replica refuses different requests, so all of them verify more than is
ordered. The client therefore refuses first, with the limiter that it uses for reads: that error is definite, and costs the replicas nothing.
With writes of 512 bytes from 16 hosts, goodput was 30,000, 35,000 and 37,000 a second at 30,000, 60,000 and 120,000 offered, with no view change.
A replica then spent 33% of its CPU time on signatures, 15% on execution and 14% on checkpoints, and the generator's nine cores were saturated.

A bulk load of full blocks still deposes honest primaries, about four times in 2,000,000 keys. Nothing fails, and it was not investigated further.

## Not built

- **Proposals by digest.** Sending proposals is under 6% of the primary's profile at 20,000 writes a second, and a backup that
  missed a request would need a fetch.
- **EXECUTED with COMMIT** saves one message delay. It needs execution that can be undone, and reads that wait for every tentative block.
- **Direct writes to the WAL** would save 0.13 ms per sync, but the sync marker, which tells a torn write from damage, would be a second write to the disk.

## Failures

- The audit entries of the blocks after the last checkpoint were not recorded again at a restart, although the docs said so. A crash of all
  replicas lost them. Reading the replay path for this change found it.
- One of 24,761 simulator seeds (50008317) had a replica with a rolled-back disk vote. It noticed the rollback, but wrote three other records
  before the one that says so, and a power loss kept just enough of them to reach the issuer's position. The real WAL writes all four in
  one atomic frame. The recovery record now comes first anyway.
- The argument above missed two users of the decision. An export of a surviving disk stopped at the last synced decision, and so lost a
  write that this very replica had confirmed; the restore drill caught that, and an export now goes on to the lock. And a starting replica
  could wait forever for a sequence number that the others had stated and then lost (C4); the review found that.
- When two successive primaries fell silent together, each got a full timeout. A successor is now suspected at once if its last status is
  older than the timeout.
- When all replicas were stopped together, views advanced 3,000 times a second, because every successor was leaving too.
- `TestViewChangeAfterSignerOfLastCommitIsRemoved` dropped proposals to keep a barrier the last commit, but not the primary's resent PREPARE,
  which stands in for one. It passed only while the resend came late. It now drops both; its assertions are unchanged.
- The wider spacing failed two scripted tests. One showed a real gap: a block just short of full got no time for its transfer. The
  allowance is now in proportion to what the last commit left waiting. In the other, the simulator erases a returning company's disk at
  random, which the test assumed it would not; it now excludes that.
