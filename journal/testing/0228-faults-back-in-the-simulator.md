# Faults that had been removed from the simulator's mix

Three failing seeds had each narrowed what counts as a correct member ([08](0008-simulator.md), [100](../consensus/0100-blocks-that-cannot-execute.md)).

| Seed | Narrowing | Now |
|---|---|---|
| 11005532 | Faulty until the end of a recovery is synced | Removed; [202](../recovery/0202-unsynced-end-of-a-recovery.md) fixes the product |
| 731001513 | Faulty until the generation of keys that a lost disk held has passed | Removed; peers drop that INSTALL-KEYS ([201](../recovery/0201-right-disks-put-back.md)) |
| 2002469 | Faulty until the epoch with its new keys has started | Stays. Until then the member has no key in the epoch that the others vote in, so with f more faults no quorum exists, under any protocol that lets no vote mix epochs (M1) |

A new fault, `wrong_directories`, starts f+1 replicas on empty directories and puts their disks back. It is drawn after all other options, so that other seeds keep their meaning.
A failed sync needs a page cache, which the simulator's WAL lacks; `wal`'s own test models it ([200](../storage/0200-frame-of-a-failed-sync.md)).

Later faults, drawn the same way: `hung_disks`, `clock_step`, `silent_issuer`, and links of 10 or 100 Mbit/s. The regression seeds omit them. Their first 1,500 seeds found [559](../consensus/0559-statuses-that-caused-statuses.md), and four wrong assumptions of the simulator:

| Failure | Change |
|---|---|
| Replicas whose clocks had stepped refused requests | No failure, as with `clock_skew`. Approvals are repeated |
| A suspension that such replicas refused took effect later, as W5 allows | A seed with `clock_step` suspends nobody |
| Blocks took longer to arrive than the allowed skew of 1 or 2 s, so each was rejected | Limited links need the default of 30 s |
| Values of 150 KiB exceeded the links' capacity | Limited links carry small values; scripts have the large ones |
