# Open: two attempts to correct the deadline of a fast clock

A model implemented the design of entry 1806 in `connpool`, and kept neither variant. Before a write, the pool asks all members for their status, and takes the median `wall_time_ns` of at least 2f+1 voters.
It subtracts its lead, if that exceeds 2 s, from the signed deadline. It measures again after 10 minutes, a step of its clock, or a write without an outcome.

The test had scripted replicas two minutes behind the host, two of which misstated their time by an hour. It fails without the correction, and passes with both variants.

| Variant | Result |
|---|---|
| A write waits for the reports | A new host sends nothing while replies are lost. `TestSettleTimeoutReplacesContextOnceWriteIsSent` fails, and `TestQueuedWritesOfRefusedSignerAreDenied` blocks |
| It waits for at most 1 s, and otherwise uses the previous measurement or none | Both pass. A host whose first write meets an outage, or whose gateway delays the reports, keeps the bug |

**What the second variant lacks,** by reading and not by a test:

- A status report counts without a binding, so f+1 stolen channel keys could make all writes expire (K3).
- If most replicas' clocks are behind and are then corrected, the next write of each host has an unknown outcome.
- It has not run against processes, and adds a round trip to each process's first write.

The first variant closes the bug except for delayed reports, which understate the lead. It requires that those two tests give their hosts a measurement first.
