# All logins shared one queue

A model tester found it (leads-8). While one workload logged in on 2,500 connections, over half of another's logins got 429.

**Cause.** The workload is unknown before the issuer has answered, so all logins waited together.

**Fix.** A login waits among those with its JWT (8 at a time), then among those with its unverified `iss` and `sub` (16), and then for the 32 shared
permits. In the tester's script all 126 logins of the second workload succeed, within 0.11 s.

A model tester then showed (fixes5-1) that the workloads of a provider whose keys are unavailable hold every shared permit until their timeouts. A
third queue, per `iss`, now admits 24 logins, and the shared permits are 64. Three failing providers can still fill them.

**Cost.** One JWT gets 8 concurrent logins instead of 32. A caller without any valid JWT can still forge subjects and fill the shared queue.

**Test.** `TestLoginBacklogDelaysNoOtherWorkload`.
