# Prefetch failed beside one silent replica

**Found by** a model tester (`clients1-8`). With a timeout of 2 s and one paused replica, `Get` succeeded and `Prefetch` returned `ErrNoQuorum`.

**Cause.** It waited up to 3 s for every member before it read. An issuer's check for a new member list waited in the same call.

**Fix.** Once a quorum has replied, the others get 250 ms, or a quarter of the time that is left.

**Cost.** A session may still be unproved at a slow member when `Prefetch` returns.

**Test.** `TestPrefetchDoesNotWaitForSilentMember` fails without the fix.
