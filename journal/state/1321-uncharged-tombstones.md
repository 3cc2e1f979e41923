# Tombstones counted toward no quota

A model tester put and purged 256,000 long keys under a quota of 4 MiB, and every replica's heap reached 856 MiB. `purgeKey` freed the key's usage, but left a tombstone and a timer for ten minutes.

Revision 4 charges both to a separate quota until the timer fires. Beyond it no key is created. A purge is never refused, and still frees the data quota at once, which a shared quota would have ended. The timer records that it was charged, so the upgrade needs no scan. Two purges at one log time share a timer, so `saveTimer` refunds the one that it replaces. A minimum of 1 MiB stopped an existing test's ordinary workload, so it is 16 MiB.

The reproduction is now refused after 1,792 keys, with a heap of 44 MiB. Tests: `TestTombstonesAreBoundedByQuota`, `TestTombstoneUsageReturnsToZero`.

Cost: one more lookup per purge. Before the switch only a lower work quota protects a cluster. The change log still holds ten minutes of names without a charge.
