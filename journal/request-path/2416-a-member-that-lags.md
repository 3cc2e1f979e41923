# A member that lags

## Problem

At full size, two replicas returned after a suspension of 127 s. For the remaining 110 s of the run almost no write was on time, where the five others had carried the load alone.

- They had kept their channels, so they answered about 50,000 reads a second each, from a state that was 5,700 blocks old.
- Their statements matched for most keys, so they were no suspects. For a changed key, the first five answers differed, and the gateway asked for a later round. Those rose from 1,000 to between 7,000 and 17,000 a second per gateway, and the other replicas' reads from 110,000 to up to 197,000.
- Rows took 320 Mbit/s of a tunnel that was full. Catch-up yields to a queue on its link (C8), so one replica executed 20 to 40 blocks a second, while 45 were added.

The first guess was that the transfer of a checkpoint had filled the links. The replicas' counters of bytes per company showed the rows.

## Decision

A gateway sends such a member one read per 50 ms (Q6). A refusal by the member itself would be simpler, but would not save its link, and would lose the reads of unchanged keys for which a quorum needs it.

In the gateway's test network, a lagging member gets 21 rows at most instead of 1,000.

## What remains

- A lagging member still gets every write, and every repair. It had 28,000 writes queued, and its node spent 28% of a core on scanning them for forwards.
- A member that is fewer than 256 blocks behind, or 5 s on four sites, still causes later rounds.
