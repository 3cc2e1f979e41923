# A grant or a rollback pruned a version at the limit

Two model testers found that a first grant and `kv rollback` removed version 1 of a key with 1,000 versions. `pruneVersions` took `keeps_versions` for a retention of 1,000.

Revision 4 rejects such a put. Before the switch, `Commit` counts the versions first. A grant fails and names the key. With only that, a rollback stopped at the first such key and repaired no other, so `kv rollback` and `kv restore` skip and name it. Room above the limit was the alternative, but it only moves the limit, on which metadata reads and imports depend.

Tests: `TestPutThatKeepsVersionsFailsAtLimit`, `TestFirstGrantPrunesNoVersionAtLimitBeforeSwitch`, `testRollbackAtVersionLimit`.

Cost: a metadata read per copied key whose version number is at least 1,000, which is every key written after a restore. A grantee of `put` can fill a key and so block a first grant until a writer's put prunes it. Before the switch, a put without an expected version can still race with the count.
