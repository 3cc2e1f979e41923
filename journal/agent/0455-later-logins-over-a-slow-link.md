# Over a round trip of 1 s, a session never logged in again

**Found by** a model tester (fixes10-1), in the fix of journal 440. `sync` kept an old value.

**Cause.** Each later login or renewal had 3 s, and the issuer check added a round trip.

**Fix.** A timeout doubles the next attempt's time, up to 12 s, until one succeeds.

**Cost.** While the issuer is silent, `SetCredential` can wait 12 s for an attempt instead of 3 s.

**Test.** `TestLoginThatExceedsFirstTimeoutGetsLongerOne`, which fails without the fix. The tester's script passes.
