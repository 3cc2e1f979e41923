# Updates of open reads

**Problem.** Sites execute a block up to 30 ms apart, and a frame reaches them up to 39 ms apart. So nearly every read of a busy key needed a second round.

| Option | Result |
|---|---|
| Push after every block until the frame ends | Not built. A member does not know when a frame ends, and would track every frame |
| Hold the answer until the prepared blocks are executed | Not built. Members have prepared different blocks, and reads would wait for view changes |
| Answer at once, then again after each prepared block that writes the key | Chosen. A read of a key that is not being written costs one map lookup per prepared block, and two bytes |

**Measured** in the simulator: four sites, a key written every 5 ms, 30 reads. Median / longest, in ms:

| Host's site | Before | After | Before, site 1 lost | After, site 1 lost |
|---|---|---|---|---|
| 0 | 40 / 40 | 39 / 40 | 79 / 118 | 79 / 80 |
| 1 | 58 / 59 | 38 / 40 | 87 / 91 | 64 / 67 |
| 2 | 58 / 66 | 39 / 40 | 115 / 115 | 74 / 79 |
| 3 | 58 / 101 | 58 / 60 | 136 / 159 | 79 / 82 |

A member on the host's own site may not have prepared the block that a distant member has executed when the frame arrives there. It is asked again, which costs under 1 ms.
The first measurement showed no gain, because the simulator's connections reported a round trip without the sites. The bytes of updates were not measured.
Lists and other bulk reads get no updates.
