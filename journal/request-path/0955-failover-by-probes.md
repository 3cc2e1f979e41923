# Failover by probes

## Problem

The first router (940) moved a channel whenever its echo was late, and rotated one standby connection. A timeout cannot tell a faulty gateway from a slow replica, link or host,
and each move repeats a window. Model testers saw 32,515 attachments by 800 hosts in 18 s under CPU starvation, a saturated site link whose goodput fell to zero, and hosts that
rotated their only working gateway away.

## Options

| Option | Outcome |
|---|---|
| Longer or doubling timeouts | Not built. Four Byzantine gateways in a row then cost 15 timeouts, against a goal of 2 s |
| Send late requests through a second gateway | Not built. It doubles the bytes exactly when a link is full |
| Send a probe of 30 bytes, and move only if it overtakes the echo | Chosen. A slow replica or host delays the probe too |

## Design

- The replica answers a probe at the address from which it came, and opens no route. The reply also authenticates the host at its standby.
- A host has at most one connection per gateway, and closes none to try another. It dials one more per 200 ms while requests stall, nearest first.
- A gateway that has failed a channel is avoided for 30 s to 30 min. A channel returns only after a probe.
- Four slow echoes in a row start probes too, which finds a gateway that answers just in time.
- A handshake continues beside its hedge. A call is sent again on a new channel, and may use its member's embedded gateway.
- An unbound channel is probed while requests stall. A correct replica does not know a channel that an impostor has ended, and says so.
- A channel's window for long messages follows the echo's delay. No new attempt of a write is queued behind an unechoed one.

## Wrong guesses

| Guess | What happened |
|---|---|
| Compare a probe's round trip with the age of the echo | A replica that resumes answers a late probe at once: 5 failovers in 130 pauses. Counting from the probe left 1 |
| Fall back to a random embedded gateway | One on the farthest site kept reads above 150 ms |
| Return to the standby as soon as it answers a probe | It was the second Byzantine gateway, and requests were late again after 3 s |
| Routes for probes cost a gateway nothing | It held replies for 50 ms, waiting for members that it only probed |
| A doubling timeout suffices on a saturated link | 40 MB crossed it for 8.4 MB of requests. Counting slow probes as progress gives 10 MB, and lets a Byzantine gateway delay a long message for 16 s |
| Seed 5490 was a lost fragment | The simulated front end measured a read delay on a wall clock that had been stepped. The product's clock is monotonic |

## Results

In the simulator, on the four sites of the consortium workload, one seed each:

| Case | Result |
|---|---|
| Killed gateway | Longest read 53 ms instead of 41; no handshake |
| Both gateways and two replicas Byzantine, 10 behaviors, against all members or one | The last late request ends after 0.2 to 1.96 s. A new host needs 0.2 to 4.8 s |
| Three members down for 20 s | 39 dials and 306 timer events |
| 1 MiB put at 0.5 to 20 Mbit/s | 7.4 MB sent, which is seven copies |

With processes, 25 hosts behind a site link of 20 Mbit/s, puts per 10 s, one run each on a shared machine. A model tester measured the first router.

| Value | Direct | First router | Probes alone | With the rules for long messages |
|---|---|---|---|---|
| 4 KB | 697, 979, 984 | 151, 321, 189 | | 504, 624, 617 |
| 15 KB | 161, 247, 206 | 28, 15, 1 | 39, 22, 26 | 107, 86, 95, and 7 timeouts of 30 s |
| 100 KB | 26, 49, 38 | 7, 3, 1 | | 25, 42, 44 |

The remaining gap is not explained; failovers and ping timeouts still occur there. Hosts that open their channels on such a link did much worse in the simulator: a channel without a session ends after 10 s.
A hint that a gateway delays without dropping it is not detected. With 50 to 400 ms of jitter at every gateway, a host still moved a channel 23 times in 30 s; the first guess was 14.
