# Every alert under its fault, and gateway latency

**Problem.** 4 of 29 alerts had been seen firing. `promtool test rules` would take seconds, but tests only the expressions, and not whether a fault moves the metric.
So `make test-alerts` gives each group of faults a cluster and a Prometheus. Disk faults and the clock step are injected through the replica's dependencies.

| Alerts | Minutes from the fault, first run |
|---|---|
| AuditReadsDeleted, DiskFull, FrequentViewChanges, BackupOverdue, AuthorityExpiring, GatewayCertificateExpiring, ProcessDown, StateDamageFound, QuotaNearlyUsed, Equivocation, MemberLying | 0.8 to 1.9 |
| IssuerUnreachable, NoQuorum, ReplicaNotReady, MemberAwaitsKey, LogStalled | 2.4 to 4.6 |
| CertificateExpiring, NoSpareReplica, RotationOverdue, GatewayLinkDown, ReplicaAlarm, IssuerCallsFailing, StateNotRepaired, ClockSkew | 5.4 to 6.8 |
| KeyOverdue, MemberDisconnected, SlowDisk | 8.4 to 11.3 |
| RevocationDeferred, once and outside the test: v0.3.0 deferred a revocation, and this build opened its disks | 2 |

**Failures.** `HeptadMemberLate` did not fire for a killed or a paused member: the gateway drops the link, and hosts stop asking. Two other alerts named both members.
The guess that a connected, silent member would fire it was wrong too: its counter stayed at 0 for 15 minutes, because a replica refuses a held frame before the host's timeout.
A refusal of the periodic check now counts as late if a quorum has answered, and the rule needs more than 5 in 3 minutes. It then fired after 11.9 minutes, in a complete run that passed in 16.
Two of nine clusters that started at once on two cores timed out, so they start in turn.

**Gateway latency.** Only replies carry a group, so timing a whole request would need a change of the packet format. Timing a host's first packet until its next reply
would understate pipelined requests. The gateway measures from the first reply to the quorum's instead. The time fits in the padding of `replyGroup`, the clock
is already read once per batch, and the buckets are under the mutex that is already held. The cost was not measured.
