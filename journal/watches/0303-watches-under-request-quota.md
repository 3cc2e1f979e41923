# Watches stopped under a request quota that they did not exceed

**Found by** a model tester (`client-3`). With 250 watches and a quota of 250 per second, no watch of the host delivered a change, not even another company's.

**Cause.** The replica charged each watch in turn, refused the whole read at the first one without a token, and kept the tokens. The host repeated the read at once, so the bucket never filled. One read held the watches of all companies.

**Fix.** The replica checks the buckets once, before the read, and lets them go into debt as for any other read. A host reads separately for each company's workloads and operators. A refused read ends at once and is repeated at the next
interval, and only that group's callers get `ErrNoQuorum`, after 5 s. The periodic read moves on to another group.

**Cost.** One read per group instead of one per host.

**Tests.** `TestReadOfMoreWatchesThanTokensPassesOnce` and `TestRateOfOneCompanyStopsOnlyItsOwnWatches` fail without the fix.
