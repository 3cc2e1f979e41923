# Replicas refused writes whose backlog was moving

**Found by** a model, and left open in [1596](1596-copies-for-lagging-members.md). 100 hosts with one write of 1 MB each sent over 100 further copies.

**Wrong guess.** Full queues were blamed, but the refusals were all timeouts. A replica refused a write after 10 s, however near its turn was.

**Second cause.** A host restarted an attempt's clock while its connections were paused. The first replies then seemed fast, and the other members got only 1 s.

**Fix.** A write waits for up to 60 s while other writes of its identity execute. The host keeps the two times apart.

| Writes of 1 MB in the simulator | Resends before | After |
|---|---|---|
| 28, eight seeds | 1 | 0 |
| 100 | 109 and 124, in 38 and 41 s | 0, in 28 s |
| 200 | Not run | 0 |
| 320 | Not run | 333, without a stall or view change |

The last row exceeds the 256 MiB that a replica holds for one identity, and the 60 s. A replica must refuse that excess, and its host must send it again.

**Tests.** `TestBacklogBeyondTheQueueIsSentOnce` and `TestMovingBacklogOutlastsTheReplicasTimeout`. Both fail without the fix.

**Cost.** A write that a replica never sees executed holds its identity's quota for up to 60 s instead of 10 s.

**Known issue,** listed after a review. `TestBacklogOfOverOneMinuteIsSentOnce` exceeds the 60 s with slower execution instead of more data: 40 writes cause 13 resends. With 2 s of execution latency, 30 writes caused 52 resends and three suspicions of a primary.
