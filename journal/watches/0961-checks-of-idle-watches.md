# Checks of idle watches, and pacing by load

**Problem.** Every host read all its watches every 5 s: 200,000 evaluations a second for 1,000,000 watches. Fixed intervals of 340 ms between hints and 640 ms between
reads spent the whole deadline of 1 s. A company's quota held about 150,000 subscriptions, and the largest needs 400,000.

| Option | Result |
|---|---|
| Treat the hints on a reliable channel as complete | Not built. A reopened session, a snapshot or a full queue drops some silently |
| One bit "unchanged" for the whole set | Not built. One key that all hosts watch would make every second check fail |
| Each member lists what may have changed, and the host counts per watch | Chosen |
| Short fixed intervals | Not built. 10,000 hosts with one busy key would send 125,000 reads a second |
| Intervals that grow with the number of hosts whose hints are being delayed | Chosen |

**Safety.** A member's status covers every block whose writes it has confirmed. So among q statuses, a correct member's lists each saved change. One of the f+1 highest blocks
is a correct member's, so the cursor skips nothing. Blocks from before the subscription, from a snapshot or from a dropped queue count as changes. An authorization holds until
a block writes an access record of that namespace, or one of no namespace. An unauthorized subscription is always listed, so its reader learns nothing.

**Measured** on 3 cores of a busy machine. With 1,000,000 subscriptions of 404 bytes, a check of 100 takes 0.2 µs if none has changed, and 13 to 18 µs otherwise
(`BenchmarkCheck`). For 10,000 hosts that is 0.0004 to 0.035 cores, without the channel's cost, which was not measured.

Four emulated sites, gateways, 100 hosts, 10,000 watches, 30 writes a second, three alternating runs. The check and the pacing were not measured apart.

| | Before | After |
|---|---|---|
| Change with its value at the most distant site, p50 (ms) | 143, 152, 163 | 130, 134, 124 |
| The same, p99 | 819, 888, 712 | 185, 203, 181 |
| The largest company's traffic (Mbit/s) | 9, 9, 9 | 5, 6, 5 |

With 500 hosts and 50,000 watches on those 3 cores, the largest company missed the deadline. Its p99 was 1.8 s before (one run), and 1.3 s and 11 s after.
In that last run its plain reads took 10 s too. The cause was not established.

**Not built.** The value still takes a second read. Equal queries of different hosts are still evaluated one by one. Each revocation has every subscription authorized again at its next check.
