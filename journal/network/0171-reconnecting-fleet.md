# A fleet that reconnects into an overload

40,000 sessions on 1,000 hosts reconnect and ask for about three times saturation, for 12 s. Seven replicas have one core each, on a machine that other work
slows by up to half, so every figure is one noisy run. At first 5% of saturation was answered within 500 ms, and the overload outlived the surge.

## Attempts, in order

Each includes those above it.

| Guess and change | Result |
|---|---|
| Each session's proof waits a turn of the scheduler and blocks its connection: resume the first 128 at once | No recovery. 899,000 reads were refused because their floor had left the 2 s of history |
| A second round waited among the new frames: serve it as admitted. The host also refuses reads that have waited 300 ms | Recovery after 2.6 s, and 1,900 such refusals |
| One handshake slot admits the fleet over 8 s: 16 slots for a burst | **Worse**: no recovery, and 2,100 connections failed their pings |
| No frame completes, so no host sees an overload: count busy answers to expired frames | Refusals begin at once; no recovery; 3,000 connections failed their pings |
| A blocked connection cannot be pinged: send it pongs | No reconnects; no recovery |
| Large direct frames wait at each member for another time and never match: send the backlog through a relay | No recovery |

Only then did we count the jobs of each class per second. **Of 10,000 frames per second at a replica, 200 were relayed.** A host took the duration of its dial for the
round trip. On a busy machine that exceeded 10 ms, so the host took its network for a wide-area one: it asked all members directly, with a window of up
to 32 frames. The round trip is a minimum, and no later sample was lower while the overload lasted. The 16 handshake slots had made it worse by letting all hosts
into that state together. The count should have come before the guesses.

| | Reads, writes per second within 500 ms | After the surge |
|---|---|---|
| The kernel's round trip alone | 3,900, 1,800 | Still late after 5 s; 913,000 floors had left the history |
| That and all changes above | 7,000, 1,000 | On time after 1 s; the only errors are quick refusals |

Saturation was between 23,000 and 32,000 op/s on that machine, so the surge still misses the 90% of T12 by far. For its first seconds the replicas do work that is due once per
connection or session: handshakes, proofs, and each session's first delegation. Which of the six changes could be removed again was not measured.

On systems other than Linux the duration of the dial is still used.
