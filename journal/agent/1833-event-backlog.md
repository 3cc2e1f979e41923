# One workload's event subscriptions exhausted the agent's memory

Found by a model developer, in the check of 1832.

**Symptom.** A workload with 256 subscriptions could read 60 namespaces, each of which got 500 keys with names of 1 KiB. The agent passed 2 GiB within 25 s, and was killed.

**Cause.** Each of the 15,360 watches held its page of changes until its subscriber took it.

**Fix.** A subscription holds 256 KiB of waiting changes, or one batch. A further batch is dropped, and read again from the change log when there is room. If that read fails, the subscription closes with 1013.
The agent then peaked at 598 to 1,405 MiB in three runs. Three such subscriptions stayed open, and each got 30,200 events, which include those of the probes' writes.

**Rejected.** Waiting for room before `Next`, which is also the wait for a change: idle watches would hold the room. One budget per workload: a slow subscriber would delay the others.

**Tests.** `TestWaitingWatchesHoldNoBatches`, which fails without the limit, and `TestDeniedBacklogEndsFeed`.

**Cost.** A backlog is read twice. If access ends during one, the subscription closes instead of omitting those changes.

**Still open.** Each subscription can hold two batches, so many workloads together can still take gigabytes.

**Known issue,** listed after a review. `TestManySubscriptionsShareOneBudgetOfBatches`: 200 subscriptions with one batch each hold 107 MiB. No fix was tried.
