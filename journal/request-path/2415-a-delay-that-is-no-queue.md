# A delay that is no queue

## Problem

In a full-size run with 10,000 writes a second, gateways refused up to 10,000 reads a second each, while the replicas evaluated only 75,000 to 110,000 of the 165,000 that they had reached seconds before. Their mean wait was 10 to 16 ms at any rate of reads: it came from writes, checkpoints and garbage collections.

## Causes

1. A window shrinks while the delay exceeds 10 ms. If the delay does not depend on the rows, it shrinks to its minimum. In the gateway's test network, a constant 15 ms at half the capacity left 12% of the reads on time.
2. A window grows to 1.1 times the rate, times the transit plus the *target*. With a heavy tail, the mean delay exceeds the target although the least does not. For a near member that product is below the present size, so it never grew.

## Options

Each figure is the share on time in 15 simulated seconds at half the capacity, on four sites. *Episodes* delay a member by 35 ms on average for a third of the time. *Both* adds pauses to periods at a third of the speed.

| Option | Constant 15 ms | Episodes | Both | Tests of a real overload |
|---|---|---|---|---|
| Before | 12.2 | 93.9 | 94.0 | Pass |
| Count the whole delay when growing | 12.2 | 96.7 | 97.0 | Two fail |
| That, and a target of 20 ms | 100 | 100 | 96.8 | Three fail: beside a flood, 59% of the others' reads exceed 80 ms |
| **A tolerance, and the whole delay only without a standing queue** | 100 | 100 | 95.8 | Pass |

The tolerance is half of the quorum's round trip, and at most 20 ms. A delay within it starts no congestion. Once a real one has started, the target is still 10 ms, but a delay that two intervals of a smaller window have not removed ends it.

One test had passed by chance. Repeated reads had a minimum rate, but first copies took all room before them. Their queue is now served first.

No full-size run isolates this change.
