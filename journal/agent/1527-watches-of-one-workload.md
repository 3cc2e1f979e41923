# One workload took all of an agent's watches (`soak-3`)

Found by a model tester.

**Symptom.** 128 subscriptions of a workload with 256 namespaces left none of the 32,768 watches, and others got 400.

**Cause.** Only subscriptions were counted.

**Fix.** A workload holds no more watches than remain free, and its excess gets 429. Fifteen greedy workloads are needed to take all.
A fixed share would have had to be small enough for many, and so would have refused one reader of many namespaces on an idle agent.

**Rejected.** One feed for all subscriptions of a session: a slow subscriber would delay the others.

**Test.** `testWatchesAreShared`.

**Cost.** A workload that may read over 16,384 namespaces, prefixes and keys cannot subscribe.
