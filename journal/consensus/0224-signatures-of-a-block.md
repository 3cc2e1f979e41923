# A lying backup deposed correct primaries with costly signatures

**Found** by a model tester (`core1-1`). It forwarded 1,536 writes with P-256 signatures in 270 KB, and caused six view changes in 20 s.

**Cause.** A request's cost ignored its signatures, and a backup reads nothing of the primary while it verifies a proposal.

**First attempt.** A cost per write and per distinct P-256 signature leaves at most 384 in a block. On four cores shared with other clusters, the script still showed six view changes.

**Fix.** That cost, and a slow verification counts as a part of the proposal's arrival (O9).

**Cost.** Writes under P-256 keys take a larger part of their company's share.

**Tests.** `TestCostCountsEachDistinctSignature`, `TestOnlySlowMessagesReportProgress`.
