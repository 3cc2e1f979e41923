# The record of a denial ignored the timeout

**Found by** a model tester (`revfix-17`). Without a write quorum, a denied `namespace delete --timeout 1s` took 5 s.

**Cause.** The dry run that records the denial got the caller's context without `batchTimeout`. So did that of `company rewrap`.

**Fix.** Both apply `batchTimeout`.

**Cost.** None.

**Test.** `TestDenialWithoutWriteQuorumEndsAtBatchTimeout`.
