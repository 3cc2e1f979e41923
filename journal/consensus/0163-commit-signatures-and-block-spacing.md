# COMMIT signatures and the spacing of blocks: both unchanged

The machines are those of [162](0162-verify-once.md): four replicas of one core, 1,000 hosts.

## Counting a direct COMMIT without its signature: not built

Verifying COMMITs is 5 to 8% of a replica's profile. A throwaway patch without it gained 0, 5 and 0% in CPU time per operation at 11,000 op/s, one run per machine.

A correct member's direct COMMIT is always validly signed, so agreement would hold, and locks consist of PREPAREs. But:

- **Catch-up.** One liar's invalid signature would void the commit certificate at every correct replica. If the quorum was q-f correct members and f liars, no further
  COMMIT need ever arrive, and the other correct members could not use C1. C1 would have to rest on the f+1 confirmations alone.
- **Retired keys.** A peer's channel is bound with a key that never enters the log (K4). Only the vote's signature shows that the sender holds the epoch's active key, so whoever
  took over a replica would count toward commits until its certificates expire, although its signing keys were replaced (P3).

Batches do not help: five signatures cost 28 µs each against 29 ([61](0061-signature-verification.md)). That also holds for the client's five signatures per block.

## Spacing

1,000 writes/s for 6 s, one run on each of three machines, in different orders:

| Least spacing | µs of a replica per write | Write p50 (ms) | Write p99 (ms) |
|---|---|---|---|
| 1 ms | 831, 834, 792 | 9.6, 9.2, 8.4 | 35, 21, 36 |
| 2 ms | 821, 754, 769 | 9.0, 6.0, 12.1 | 36, 21, 31 |
| 3 ms | 763, 682, 715 | 7.6, 5.9, 8.3 | 29, 24, 34 |
| 5 ms | 648, 547, 642 | 8.2, 7.0, 10.3 | 20, 17, 26 |

Where CPU time is short, closer blocks gain no latency, and 5 ms saves 10 to 20% of it and has the lowest p99. Where it is not, p99 is the spacing plus 2 ms
([104](0104-cost-of-a-block.md)), so 5 ms rules out a p99 of 5 ms. These machines cannot show that case, so the spacing stays at 3 ms.
