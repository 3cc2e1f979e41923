# Large lists of several workloads exhausted the agent's memory

A model tester's lead from reading, shown on real processes by the check of 1832.

**Symptom.** 32 workloads listed 100,000 names of 1 KiB each. The agent passed 2 GiB, and was killed.

**Cause.** A list reserved at most its workload's 8 MiB of the agent's 256 MiB, but held up to 128 MiB.

**Fix.** A list that outgrows its reservation waits for one of two permits, and keeps it until its response is sent. A holder's progress keeps the waiters from timing out. The same run then peaked at 1,224 MiB, and all lists succeeded.

**Rejected.** Reserving the real size from the shared budget. That queue is first in, first out, so a waiting list would hold up every value of over 32 KiB.

**Test.** `TestLargeListsOfManyWorkloadsTakeTurns`, which fails without the fix.

**Cost.** Such lists take turns. Two workloads that do not read their responses get the others' large lists refused with 503, for up to 10 minutes.

**Known issue,** listed after a review. `TestLargeListSucceedsBesideUnreadResponses` shows that cost. No fix was tried.
