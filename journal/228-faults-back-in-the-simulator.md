# Faults that had been removed from the simulator's mix

Three failing seeds had each narrowed what counts as a correct member ([08](08-simulator.md), [100](100-blocks-that-cannot-execute.md)).

| Seed | Narrowing | Now |
|---|---|---|
| 11005532 | Faulty until the end of a recovery is synced | Removed; [202](202-unsynced-end-of-a-recovery.md) fixes the product |
| 731001513 | Faulty until the generation of keys that a lost disk held has passed | Removed; peers drop that INSTALL-KEYS ([201](201-right-disks-put-back.md)) |
| 2002469 | Faulty until the epoch with its new keys has started | Stays. Until then the member has no key in the epoch that the others vote in, so with f more faults no quorum exists, under any protocol that lets no vote mix epochs (M1) |

A new fault, `wrong_directories`, starts f+1 replicas on empty directories and puts their disks back. It is drawn after all other options, so that other seeds keep their meaning.
A failed sync needs a page cache, which the simulator's WAL lacks; `wal`'s own test models it ([200](200-frame-of-a-failed-sync.md)).
