# A first grant had one timeout for all data key versions

**Found by** a model tester, as a lead. Journal 385 had fixed only `rewrap`. With 1,201 versions, round trips of 100 ms and `--timeout 2s`, two grants in a row exited with 6.

**Cause.** `namespace grant` and `unblock` passed one deadline to all batches, and a repetition starts again at the newest version, so it failed in the same place.

**Fix.** `--timeout` bounds the change and then each batch, through `GrantWithTimeout` and `UnblockIdentityWithTimeout`. A repetition after another failure still starts over: the owner cannot read which wraps a grantee has.

**Cost.** Those commands can take longer than `--timeout`.

**Test.** `TestFirstGrantHasTimeoutForEachWrite`, which fails if the writes share a timeout.

**Open, for lack of time.** `TestRepeatedFirstGrantSendsOnlyMissingWraps` is expected to fail. A grant that is canceled after 128 of 129 versions, and then repeated, sends each grantee 257 wraps.
