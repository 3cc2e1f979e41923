# A snapshot sent one scope check per key

A model tester updated the metadata of 2,500 keys in the order of their names. For a workload 12 ms from its gateway, `sync`, `exec` and `kv export` then failed after 20 s with "no quorum of replicas answered". v0.4.0 took about 1 s.

The cause was the fix of [1465](1465-a-shared-cache-decrypted-for-the-wrong-workload.md). `authorizeValue` records a scope check under the change sequence of one value, so each key with a later change needed another quorum read. `decryptResults` sent these serially, under one batch's timeout. A denial is not recorded, so it also cost one read per key.

`decryptResults` now starts with `authorizeResults`, which checks each scope once and records the highest change sequence of its results. The check follows the reads of all those results, so it covers no later undelete. Its error goes to each result that needed the check, and to no other. Each check has its own timeout, four run concurrently, and a timeout fails the remaining ones without a read. `decryptValue` still calls `authorizeValue` before every decryption.

Test: `TestMultiGetAuthorizesEachScopeOnce` counts the reads of an authorized and of a denied session on one cache.

Remaining cost: a multi-get or snapshot sends one read per scope that has such a key, so keys with grants of their own still cost one each. Separate calls of `Get` in ascending order of change sequence each send one too.
