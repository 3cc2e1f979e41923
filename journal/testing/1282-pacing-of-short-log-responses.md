# Pacing of short log responses

In seed 2000002433, with the shared random stream, a correct replica stayed eight epochs behind until the liveness bound.

The first guess was a liar that made requests time out. The trace shows prompt answers of correct members, and up to a
second between requests. The link pacer (C8) charged each request for its expected bytes, about 33 blocks, but a response
ends with its epoch, after about 4. So the replica fetched one epoch per `maxPacingDelay`, and the cluster began one
about every 0.8 s. A burst of rotations or revocations can cause as many epochs outside the simulator.

| Option | Decision |
|---|---|
| Let a response span epochs | Not tried: it changes the wire format and the verification |
| Charge the last request for the bytes that arrived, if those are fewer | Failed: `TestO9CatchUpOnSlowLinkFetchesLittleTwice` received 32.5 MB instead of 30.7, over its limit of 31.5 |
| The same, only if they are fewer than half | Chosen: the delivered rate still respects the limit |

The seed then passes. Its run differs from the first short response on, so the rule has a unit test of its own.
