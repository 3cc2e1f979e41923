# A rollback failed with a conflict while other keys expired

A model tester let 80,000 keys expire just before a mistaken value. A change condition fails until the key's expiry is logged, and `revertKeys` retried three times without a delay.

It now uses `retryOnChangeConflict`, like the Vault import. That alone does not suffice for a batch: each of its 64 keys can expire and cause one conflict. The function therefore counts conflicts by key, and the batch reports the key that failed.

Tests: `TestRollbackWaitsForBulkExpiry`, `TestConflictsOfDifferentKeysAreCountedSeparately`. Cost: a batch can wait two minutes for the timers.
