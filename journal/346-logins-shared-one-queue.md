# All logins shared one queue

A model tester found it (leads-8). While one workload logged in on 2,500 connections, over half of another's logins got 429.

**Cause.** The workload is unknown before the issuer has answered, so all logins waited together.

**Fix.** A login waits among those with its JWT (8 at a time), then among those with its unverified `iss` and `sub` (16), and then for the 32 shared
permits. In the tester's script all 126 logins of the second workload succeed, within 0.11 s.

**Cost.** One JWT gets 8 concurrent logins instead of 32. A caller without any valid JWT can still forge subjects and fill the shared queue.

**Test.** `TestLoginBacklogDelaysNoOtherWorkload`.
