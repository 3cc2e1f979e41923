# Frames of reads and writes

v0.1.0 sent one message per request, and more when it was late, so an overload outlived its cause ([146](../overload/0146-overload-and-isolation-baseline.md)). Now a host has
a small window of frames per lane, and what arrives meanwhile shares the next frame. Every decision lies in `clientcore`, `quorum`, `relay` and `frontend`,
which have no I/O and run in the simulator ([153](../testing/0153-request-path-in-the-simulator.md)). The review is [161](../reviews/0161-review-of-the-request-path.md); it predates [171](../network/0171-reconnecting-fleet.md).

## Safety argument

**A read is fresh.** No read joins a frame that was sent, so the frame's number is younger than each of its reads. A member answers no earlier than its *floor*:
what it had executed when it first saw the frame. That state holds every write that it had confirmed when the reads began. Any q members include a correct one
that signed a given receipt, and the accepted answer agrees with that member's in digest and last change. A second round may name a later state, never an earlier one.

**A relay can only delay.** Tickets and answers carry a MAC under a key from the host's own connection to the member. It covers the frame's number, and the
ticket also the digest of the reads. So an answer fits no other frame, and the host checks it against that connection's binding. Results are accepted by
digest only. A member counts the uses of a frame, which bounds what a relay can spend of a client's rate.

**A write needs its session's consent.** A session signs one delegation, which names the cluster, the host key and the end of its certificate. The host key signs
the frame. Execution checks each write by itself, with the session's identity and against the revocations in the log, so no frame carries a revoked session's
write. The delegation is in every frame, so replicas keep no state for it. A single write is signed by its session as before, and costs one signature, not two.

**A receipt shows no neighbour.** Each write has a random session ID, which salts its leaf. The holder of one receipt cannot test guesses about the others.

## Decisions

| Question | Chosen | Why |
|---|---|---|
| Who sends the results of writes | Every member | About 14 bytes per write; one sender would add a round whenever it lies |
| The read before a write (S4) | Kept, in frames and a lane of its own | Without it a write could use a data key that a revoked reader holds |
| Who counts liars | The host | A relay's count is one member's word |
| Unit of fairness | Class, company, identity, by measured time | An estimated cost is wrong for exactly the requests that an attacker picks |
| Who refuses | The host | A refusal in a replica costs nearly as much as an answer |

## Gains

One 8-core VM, four replicas of one core, closed loop of 2,048, single runs, µs of CPU time per operation:

| | Replica before, after | Client before, after |
|---|---|---|
| Get, 16 hosts | 9.4, 3.6 | 26.8, 14.3 |
| Put, 16 hosts | 121, 40 | 185, 58 |
| 10 gets : 1 put, 16 hosts | 22.6, 14.6 | 48.6, 27.2 |
| Get, 1,000 hosts | 49.5, 47.5 | |

With 1,000 hosts a frame holds one or two reads until the replicas are saturated, so nothing is gained there. Windows, frames of reads and frames of writes
were measured together only. The figures at seven replicas are in [172](../performance/0172-figures-of-the-new-request-path.md).

## Tuning

Seven replicas of one core on a shared machine, single runs that vary by up to a factor of two. Pairs are reads and writes answered within 500 ms in a surge of three
times saturation, divided by saturation.

| Attempt | Result |
|---|---|
| Key checks exempt from refusal | Writes crowded out reads: 0.46, 0.66 with 16 hosts; one hot key 0.20, 0.21, and no recovery |
| Key checks refused like gets; a rule for backlogs; classes and timeouts of their own for bulk reads | 1.24, 1.11; hot key 1.72, 0.96 |
| Run a job in its connection's goroutine only while no other connection is ready | Saturation with 1,000 hosts 31,000 to 35,600 op/s |
| Three more processors than cores in the Go runtime | Saturation 20,000; rejected |
| Target wait of 25 ms instead of 50 | 0.94, 0.77; rejected |
| A lane for key checks, more weight for writes, and a timeout of a minimum plus four medians | Writes from 0.17-0.58 to 0.95-1.14 |
| Refusing whenever frames are slow | A slow network counted as overload; replies now state `is_busy` |
| Sending a late frame whole to the next relay | Collapse in the simulator; the next frame now holds one read |

Before [171](../network/0171-reconnecting-fleet.md), with a surge of 12 s:

| Surge | 1,000 hosts | 16 hosts |
|---|---|---|
| Plain | 0.87, 0.95; recovers | 1.32, 1.41; recovers |
| Primary paused | 0.81, 1.14; then 94% and 87% on time | 1.20, 1.29; recovers |
| Reconnect | 0.05, 0.43; does not recover | 0.80, 1.33; then 97% and 93% |
| Hot key with watchers | 0.68, 0.98; then 80% and 60% | 0.76, 0.92; then 31% and 21%, while the watches catch up |

## Not built or not measured

- Built later and rejected: [writes through a relay](0186-writes-through-a-relay.md), [credits and a rotating relay](0187-credits-and-rotating-relays.md), and [EXECUTED with COMMIT](../consensus/0188-executed-with-commit.md).
- A relay that paces its frames. It is the likeliest gain for 1,000 hosts, where system calls are a quarter of the profile.
- The latency of a lone request against v0.1.0.
