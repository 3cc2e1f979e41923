# Several agents' polls exhausted the request quota

A known issue of v0.4.0 (703).

**Cause.** Each agent took half of the quota, and repeated a refused read without slowing down.

**Fix.** A refusal halves the poll's rate, at most once per pause and four times per poll. With 100 tokens per agent, a quota of 20 and a workload with 4 requests a second, in simulated time:

| Agents | Workload's refusals before | After | Duration before | After |
|---|---|---|---|---|
| 2 | 13 | 0 | 11 s | 17 s |
| 4 | 41 | 4 to 5 | 22 s | 38 s |
| 16 | 174 | 18 to 20 | 89 s | 161 to 167 s |

**A first version** halved for each refused read. The four concurrent checks then saw one overload four times, and four agents needed 150 s.

**Test.** `TestPollsOfSeveralAgentsYieldAfterRefusals`.

**Cost.** An idle token ends later: about twice as late above, and up to 16 times while the workloads themselves exhaust the quota.

**Still open.** The cluster of `TestPollsOfSeveralAgentsStayWithinQuota` refuses nothing, so each of its four agents sees what the single one of `TestPollUsesHalfOfQuota` sees, and no agent passes both.
To spare the workloads every refusal, a replica would have to refuse polls first, which needs a priority in the read's message.
