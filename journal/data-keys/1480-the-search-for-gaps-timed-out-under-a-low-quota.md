# The search for gaps timed out under a low quota

A model tester ran `access diff` and `access apply --prune` with 60 grants on prefixes and a quota of 200 requests per second. Both failed after 10 s, at every repetition, so the omitted grant was never removed. The search of entry 1473 caused it.

It checks 64 scopes concurrently, and each batch's timeout began before its wait for the shared request rate, so it covered the other scopes' requests too. `apply` also ran the search before any change.

`runBatchWithinRate` now applies the timeout to each attempt. A batch is repeated for a minute, counted from when it holds the call's other batches. The search, the copies of a first grant and the listing of inner scopes all use it. No query of the search costs more than a list page, which is 6.4 s of the lowest quota. `Plan.Apply` makes the changes first if the plan removes or changes a grant, and only unchanged grants are searched. The reads of the current grants now wait for the rate too: below 64 requests per second, the list of namespaces had exhausted it.

Not taken: limiting the concurrency by the quota. One scope alone needs more than 10 s of the lowest quota.

Tests: `TestGapSearchTimeoutExcludesWaitForRequestRate`, `TestApplyWithdrawsAccessBeforeGapSearch`.

Cost: under an exhausted quota these calls fail after a minute instead of `--timeout`. A plan with a withdrawal is printed without the gaps that only the search finds, and a grantee whose remaining grant has such a gap cannot decrypt those values between the removal and the repair. The reads of the current grants, and each batch of wraps that a repair sends, still include their waits in `--timeout`.
