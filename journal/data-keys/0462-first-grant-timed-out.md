# A first grant had one timeout for all data key versions

**Found by** a model tester, as a lead. Journal 385 had fixed only `rewrap`. With 1,201 versions, round trips of 100 ms and `--timeout 2s`, two grants in a row exited with 6.

**Cause.** `namespace grant` and `unblock` passed one deadline to all batches, and a repetition starts again at the newest version, so it failed in the same place.

**Fix.** `--timeout` bounds the change and then each batch, through `GrantWithTimeout` and `UnblockIdentityWithTimeout`.

**Cost.** Those commands can take longer than `--timeout`.

**Test.** `TestFirstGrantHasTimeoutForEachWrite`, which fails if the writes share a timeout.

## A repeated first grant sent all wraps again

A grant that was canceled after 128 of 129 versions, and then repeated, sent each grantee 257 wraps, because the owner could not read which ones a grantee had.

**Fix.** A new query gives the owner's operators the digests of a recipient's original wraps. Wraps are deterministic, so the client omits those that match, which execution would ignore anyway.

**Rejected.** Recording the progress in the namespace would change execution, and go wrong once the grantee replaces its wrapping key. So would omitting every version that has some wrap.

**Cost.** One read for each batch and new recipient. The repetition still unwraps every version.

**Tests.** `TestRepeatedFirstGrantSendsOnlyMissingWraps`, which had been expected to fail, and `TestWrapDigestsNeedOperatorOfOwner`.
