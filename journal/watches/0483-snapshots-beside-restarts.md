# Snapshots took five times as long beside restarts

A model tester saw 74 and 83 s instead of 14 s, with four replicas, round trips of about 0.5 s, 600 changes per second, and one or two replicas killed or paused every 11 to 13 s. **Not changed.**

The same script ran once more, after [480](../request-path/0480-transfer-beside-faulty-members.md), with a client that printed each round. Every snapshot matched the writer's history, and the slowest took 47 s.

**Cause.** Pins ([470](../overload/0470-pinned-snapshots.md)) are in memory. A snapshot gives up its point if one member lacks the pin and the others give no quorum. That happened six times, each within 6 s of a fault.
It then finishes the round in later states, and needs another of 10 to 18 s. Each snapshot above 33 s had lost one pin. Three of the losses followed the fault of one replica,
so probably a second had no pin; the trace does not show why.

Waiting longer for a quorum of pins could save some of those rounds, but would let a silent liar delay each. Only time is lost, and no promise bounds it.
