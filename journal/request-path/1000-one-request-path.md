# One request path

## Problem

A request could take three paths: direct connections, a relay, or a gateway. Only the last scales to a large fleet, and the fault tests covered only the first two.

## Decision

Every host uses a gateway, by default the one in its own company's replica. The relay, the direct server and the poller are deleted: 2,713 lines of product code removed and 699 added, together with the
backpressure rule (1001). The ten packages of the path went from 320 named constants to 293, and `clientcore` from 61 to 53.

Keeping direct connections for small clusters was the alternative. It is faster there, but would have kept two sets of limits and fault tests.

## Cost

Single runs on 4 cores of a machine with load averages of 80 to 160. CPU time per operation at saturation, with 10 reads per write:

| Case | Relay: replica, generator | Gateway: replica, generator |
|---|---|---|
| 7 replicas, 16 hosts | 13.8 and 19.4 µs; 31,200 op/s | 18.8 to 19.2 and 28 to 29 µs; 22,000 to 22,900 op/s |
| 4 replicas on one core, 250 hosts | 34 and 98 µs; 6,900 op/s | 50 and 211 µs; 4,900 op/s |

A relay asked q members in one state. Now all n evaluate each read, at different times: in the surges 7 to 20 times as many answers differed from the quorum's.
In a profile of the second case, 28% of a replica's time is system calls, 17% the embedded gateway's handling of replies, and only 11% evaluation. That cost was not cut.

With only writes of 64 bytes, a replica used 72 µs per write instead of 46, in one pair of runs that lost 1.6 and 0.6 cores to other processes.

One case of T13 ran, the flood of control messages and probes. Both builds missed its latency limits on that machine. The revocation took 1.3 and 2.6 s through gateways, and 0.7 s before.
Nothing limits the rate of an authenticated host's probes, which may be the cause.

An answer now omits the epoch digest if it names the channel's latest record, which saves 34 bytes per member and frame.

## What the ported tests found

| Finding | Fix |
|---|---|
| A gateway closed a host after 10 s unless f+1 members reported its session, so one that reached only its own replica was useless | Its own member suffices |
| A restarted backup took two Byzantine members' disk latency of 9 s as its delay before fetching a proposal's bodies | The delay is bounded again at each pass |
| A frame that became a bulk job freed its window before it ran, so many workers overfilled the send queue | It frees the window after its turn |
| `status` without a quorum took 5 s | Its second starts at f+1 replies |
| A paused primary also takes its own hosts' gateway: 312 ms instead of under 150 | Open |

Refusals that can fail a request now need a binding (R8). The first version also sent the member list's steps to a stranger, from version 0, which hid the refusal behind an invalid step.
