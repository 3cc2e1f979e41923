# Unneeded keys after a restart

**Found by** a model tester. After a restart of all replicas, `member revoke` installed a pair that a leaked data directory already held.

**Cause.** `needsNewKeys` took a replica that waits for its restored lock for one without a key. The pair stayed pending until the next need.

**Fix.** The need depends on the keys, and not on whether the replica answers. A pair that no command has named is erased when its need ends. A revocation drops the pending pair.

**Tests.** `TestReplicaBehindRestoredLockRequestsNoKeys` and `TestKeysOfAbandonedRecoveryAreErased`. The drop at a revocation has no test of its own.

**Cost.** A revocation during a rotation generates one more pair.

**Not covered.** A revocation does not change the key generation, so an INSTALL-KEYS that was sent before it can still execute. A pair that an earlier process has left stays on the disk until the next rotation.
