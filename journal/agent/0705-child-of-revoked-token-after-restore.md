# After a restore, the child of a revoked token worked again

**Found by** a model tester (clients4-2). A job revoked its token while its threads created children. After a restore one child read secrets again, and no token's revocation ended it.

**Cause.** A creation that was in progress stored the child after its parent had left the store, so the child was invalid only through its pointer to the parent. The successor agent found no copy of that parent, and made the child a root.

**The same mistake elsewhere** (from the code). A parent that expires during its renewal also leaves the store, yet is valid afterwards, so a check of the child's validity would not suffice.
The copy also dropped the mark of a revoked token that was still stored, and read the previous store without its mutex, although a check of a lineage may still run.

**Fix.** The successor takes the tokens under that mutex, and skips a revoked one and any whose parent it has not copied.
The creation still answers 200, as it would have just before the revocation.

**Cost.** None.

**Tests.** `TestSuccessorInheritsNoChildOfEndedToken` and `TestSuccessorInheritsNoRevokedTokenThatIsStillStored`. Both fail without the fix.
