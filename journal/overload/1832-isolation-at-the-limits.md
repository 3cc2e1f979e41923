# One tenant at and beyond the limits

A model developer ran each load below on real processes: four replicas, their issuers, an agent and the load on three cores. Any process was killed above 2 GiB resident.
Meanwhile another company and another workload of the same company got and put values, directly and through the agent, took snapshots, logged in, opened new hosts and probed a replica's health, with timeouts of 10 s (30 s at the agent).
Each row is one run under protocol version 2. Floods lasted 10 s unless stated.

| Load | Slowest probe | Outcome |
|---|---|---|
| Eleven sizes and counts of keys, values, metadata, transactions, multi-gets, scopes and grants, at the limit and one above | 0.1 s | Accepted, and refused |
| 300 puts of 1 MiB; 64 transactions of 512 long names; 500 multi-gets of 4 MiB; 1,000 pages of 1 MiB, each at once | 0.6 s | Passed |
| Deletes and undeletes of 4,000 versions beside reads of their metadata; 24 namespaces of 1,024 long grantees; 200 snapshots beside large puts | 0.1 s | Passed |
| Puts with purges; revocations; enrollments | 0.2 s | Passed |
| Transactions, and puts with purges, for 80 s each under a quota of 256 MiB | 0.2 s | Passed |
| 33,000 watches; 33,200 sessions of one host | 0.1 s | Passed. The excess sessions still time out without the reason |
| Silent connections: 4,500 per replica, 19,000 at the issuer, 18,000 at the agent | 2.6 s | Passed |
| 200 silent connections at `metrics_address` | Timeout | Fixed in 1831 |
| Agent: 2,500 reads of 1 MiB; 3,000 connections that read no response; bodies of 6 MiB; 3,000 logins, half of them forged; 12,200 workloads | 1.0 s | Passed |
| Agent: 300 subscriptions; 256 beside keys with full metadata | 0.9 s | Passed |
| Agent: 32 lists of 100 MiB | Killed | Fixed in 1830; then 3.4 s |
| Agent: 256 subscriptions of 60 busy namespaces | Killed | Fixed in 1833; then 3.7 s. Most or all of them close with 1013 for overload, and another workload's stayed open |

A replica peaked at 1,690 MiB, and the agent at 1,405 MiB after the fixes. The limit on memory was a watchdog and no cgroup, so the processes sized their heaps for a machine with 125 GiB.
The default quota of 16 GiB admits more names than 2 GiB holds, so these runs say nothing about a full default quota.

`soak-2` to `soak-6` and `gateway-5` pass. In `soak-4`, all 600 subscriptions opened in 2 s, and the idle replica used 6% of a core.

**Not run.** `make bench-isolation`; a replica's 65,536 connections and an identity's 131,072 sessions, with 20,000 descriptors per process; the limits of membership, restores, repairs, receipts, imports and the CSI provider;
the request and work quotas at low values; several sessions for each of 12,000 workloads.
