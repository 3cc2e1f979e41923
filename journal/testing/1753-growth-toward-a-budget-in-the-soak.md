# The soak took growth toward a budget for a leak

**Found by** the soak, whose disk use and file descriptors were not flat. A model tester traced both.

**Cause.** The audit logs grow until their budgets of 1 GiB each, and keep one file open per stream. The state's dead bytes accumulate between erasure passes, which are 20 minutes apart, and the windows were 10 minutes long.
So the verdict was negative with or without a leak.

**Fix.** Each sample states the audit logs' part. That part is compared with its budget, and the rest with its own earlier median. The disk's windows are whole erasure passes, and a run with fewer than three is not flat.

**Test.** `TestFlatnessTellsLeakFromGrowthTowardBudget`, on synthetic samples, and `TestSampleResourcesSeparatesAuditFiles`.
`TestFlatnessIgnoresEarlyGrowthAndSpikes` has the same expectations, but its samples now span two hours. No soak of an hour has run with the new check.

**Review.** A model reviewer found that an hour at the failing soak's load cannot reach those budgets, so a leak in the audit logs passed as flat. Such a trend is now flat only by the 5% rule, and is reported as not checked while it grows below its budget.
To check it, the soak needs an audit budget that it reaches in its first third. That is not built.
