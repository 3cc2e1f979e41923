# Expiry, expired keys, and version numbers after a restore

## An explicit expiry was lost

A rollback wrote the value without its expiry. So did a delete with an undelete, because the time of the delete overwrote the time of the expiry, and a patch
through the agent. An undelete of a version that `delete_version_after` was about to remove did nothing, whereas Vault starts that period again.

The two kinds of expiry need opposite treatment, and the record did not tell them apart. It now marks the *default* kind. So a version from v0.1.0 counts as
explicit, and errs toward expiring. A deleted version keeps its explicit time in a field of its own.

An undelete *after* an explicit expiry still restores the version for good. That is its documented purpose, and an import from Vault gives explicit times to
versions that Vault would let its users undelete.

The model test went on dropping the expiry at an undelete. It passed its default runs before the change was merged, and then failed for someone else. It has since passed 1,500.

## Expired keys kept their quota

| Option | Why not |
|---|---|
| Destroy at the expiry | Loses values that the manual promises to `undelete` |
| Stop counting expired keys | They still occupy every replica's memory, now without a bound |
| Reclaim when the quota is reached | Unpredictable loss, and unbounded work inside a put |
| **Purge a day later, only keys that never held anything but expiring values** | Chosen |

A put without an expiry, a metadata update and an undelete that lifts an expiry each cancel the purge for good. Keys from v0.1.0 are never purged. The purge is a
timer, so a step of the clocks cannot cause it until that step has lasted ten minutes. It costs an expiring put up to two more records.

Until then a list must pass over those keys. One page of 4,000 took only 0.8 ms; 200,000 keys took 50 quorum reads in a row, and 0.6 to 2.8 s on a busy
machine. A key that a list does not show now counts by its size, so a page covers about 30,000 small ones in 5.5 ms. An index of live keys would make the list free,
but doubles the names in memory.

## Versions after a restore do not fit 32 bits

They cannot, if no version is to be reused. A restore knows nothing of the lost history but its duration, so it must skip every number that a key could have reached.
One transaction adds 512 versions to a key, so 50 transactions a second make 25,000. At that rate 31 bits last one day, which is the age of
a daily backup. Each further restore must skip as much again. A limit on versions per second would have to be 7 for ten years of numbers, and would not bind the clusters that exist.

The agent could show dense numbers, as Vault does after a restore of its own. A compare-and-swap from the lost history would then succeed against another value, which is
the lost update that the gap prevents. So the numbers stay, and the manual names the limit. Spring Vault was not run.
