# The rotation of all keys made every read late

**Problem.** In run 3 of [2403](../performance/2403-independent-requests-at-full-size.md), nearly every read was late for 5 s after `rotate_all`. There is no profile, so this rests on the report's timeline and the code.

| Second | 89 | 92 | 93 | 94 | 96 |
|---|---|---|---|---|---|
| Generators, cores | 32 | 42 | 43 | 41 | 37 |
| First replica, cores | 4.7 | 5.3 | 4.8 | 5.3 | 5.0 |
| Network, MiB as reported | 2,619 | 5,256 | 4,569 | 4,058 | 2,821 |

The first guess was that statements wait for their bindings. That was wrong: the replicas did announce their next keys. The announcement was the load.

- Each replica signed twice for every channel, abandoned ones included, and aimed to finish in 2 s.
- Each host got both bindings from each member: four chains of 780 bytes. It verified three signatures, because it checked the channel key again.
- A set travels with every answer until a request names its version. The later the answers were, the more copies there were, and the traffic doubled.

**Options.**

| Option | Verdict |
|---|---|
| One signature on a Merkle root of all channels | It spares only the members, which had the smallest part. Each host still verifies a chain and a signature |
| The next key signs for the channel key, once for all channels | A stolen channel key and a replay would then bind a channel, against K3 |
| Create and announce the next pair a whole interval ahead | A requested rotation must give keys that did not exist at the request |
| A slower pace, fewer bytes, and no work for idle channels | Chosen |

**Change.** The member holds one announcement. Each channel has a time within it, derived from its ID, and its first answer from then on carries the new binding. That has one chain and one signature, and the host verifies two.
The announcement takes 2 ms per channel with a request in the last 10 s, and at most 20 s. For 10,000 hosts that is 3,500 bindings a second in the whole fleet, against 35,000, at a quarter of the size. These are calculated.
The cost is that `member rotate` takes up to 20 s in such a fleet. A revocation ends an announcement within 10 ms, and its own bindings are as small.

My first version had the host append whatever it got. A member that left out a displaced binding then believed that the host had it. The set now says whether it retains the last one.

**Measured,** in the simulated fleet of [2682](2682-faults-of-the-consortium.md): no late read and no handshake, for all keys and for a revocation of the primary's. A channel got 1,712 bytes of bindings, repetitions included.
An epoch's record has 646 bytes, and travels with the answers to the requests that name an older one. The slowest read across three new epochs took 121 ms, against 68 ms without. The simulator charges no time for signatures, so only a full-size run can confirm the gain.
