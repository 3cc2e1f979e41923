# Journal: Overload

Admission, fairness and isolation between companies. [The main index](../README.md) lists the key decisions.

| Entry | Subject |
|---|---|
| [0146-overload-and-isolation-baseline](0146-overload-and-isolation-baseline.md) | Overload and isolation as benchmarks, and the results of v0.1.0 |
| [0154-simulated-overload](0154-simulated-overload.md) | Overload as a seeded test |
| [0167-isolation](0167-isolation.md) | Isolation from a flood: shares of the pipeline, and revocations beyond quotas |
| [0174-overload-of-many-hosts](0174-overload-of-many-hosts.md) | An overload of many hosts |
| [0182-many-hosts-with-large-writes](0182-many-hosts-with-large-writes.md) | Many hosts with large writes |
| [0193-floods-without-the-client-library](0193-floods-without-the-client-library.md) | Floods without the client library: budgets of time, and paced reading |
| [0307-revoked-client-during-shortage](0307-revoked-client-during-shortage.md) | A revoked client got "no quorum" instead of "denied" |
| [0309-blocked-jobs-and-writes](0309-blocked-jobs-and-writes.md) | A blocked job or write stalled other clients |
| [0310-refusals-of-a-load-that-fits](0310-refusals-of-a-load-that-fits.md) | Hosts refuse a load that the cluster can carry |
| [0311-floods-without-a-share](0311-floods-without-a-share.md) | Floods of handshakes and keepalives had no share |
| [0470-pinned-snapshots](0470-pinned-snapshots.md) | Replicas keep a snapshot's state for its reader |
| [0475-transfers-under-a-request-quota](0475-transfers-under-a-request-quota.md) | An export spent the request quota and then failed |
| [0476-steady-load-below-half-a-second](0476-steady-load-below-half-a-second.md) | Hosts refused a steady load at 150 ms, and for good after a surge |
| [0482-loop-refused-beside-a-shed-session](0482-loop-refused-beside-a-shed-session.md) | A loop's read was refused beside a session that was shed |
| [0641-loop-refused-beside-a-flood](0641-loop-refused-beside-a-flood.md) | A loop was refused beside a session that filled the frames |
| [0642-list-under-a-request-quota](0642-list-under-a-request-quota.md) | A long list failed at every run under a request quota |
| [0643-refusals-that-outlast-a-flood](0643-refusals-that-outlast-a-flood.md) | A large loop stayed refused after a flood had ended |
| [0743-expired-sessions-starved-a-valid-one](0743-expired-sessions-starved-a-valid-one.md) | Expired sessions starved a valid one |
| [0744-refusals-beside-large-writes](0744-refusals-beside-large-writes.md) | Open: a small loop stays refused beside another session's large writes |
| [1001-one-backpressure-rule](1001-one-backpressure-rule.md) | One backpressure rule |
| [1020-admission-of-new-hosts](1020-admission-of-new-hosts.md) | Admission of logins and new hosts |
| [1221-floods-and-surges-through-gateways](1221-floods-and-surges-through-gateways.md) | Unanswered packets, and a surge from 1,000 hosts |
| [1242-stalled-replica-pauses-no-connection](1242-stalled-replica-pauses-no-connection.md) | A replica without peer links did not answer status requests |
| [1418-refusals-after-an-outage](1418-refusals-after-an-outage.md) | Open: the backlog of an outage is refused as an overload |
| [1594-refusals-after-an-outage](1594-refusals-after-an-outage.md) | The backlog of an outage was refused as an overload |
| [1596-copies-for-lagging-members](1596-copies-for-lagging-members.md) | A large write was sent again to members that only lagged |
| [1597-budget-for-repairs](1597-budget-for-repairs.md) | Probes and handshakes kept a fleet overloaded |
| [1599-floods-of-long-packets](1599-floods-of-long-packets.md) | A gateway did not slow a flood of long packets |
| [1827-silent-sources](1827-silent-sources.md) | Silent sources held every admission slot, and starved the queue |
| [1722-refusals-of-a-moving-backlog](1722-refusals-of-a-moving-backlog.md) | Replicas refused writes whose backlog was moving |
| [1832-isolation-at-the-limits](1832-isolation-at-the-limits.md) | One tenant at and beyond the limits |
| [1720-repetitions-behind-a-late-echo](1720-repetitions-behind-a-late-echo.md) | Reads, pings and probes kept busy servers overloaded |
| [1721-hopeless-backlog](1721-hopeless-backlog.md) | A host sent reads that could not meet their deadline |
| [1730-start-of-a-surge](1730-start-of-a-surge.md) | Open: reads are late in the first seconds of a surge |
| [2501-spare-capacity](2501-spare-capacity.md) | Repetitions and bulk requests get only the spare capacity |
