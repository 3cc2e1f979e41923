# Expired sessions starved a valid one

**Found by** a model tester (clients4-3). In an agent with 100 workloads whose certificates had expired, a valid workload's reads timed out on a healthy cluster.

**Cause.** A frame with at least eight sessions that no quorum has accepted is shortened to its first read, so that the others can follow through a relay once their proofs are answered. Filling
the frame has sent those proofs already. An expired session is never accepted, so a backlog of n such reads took n frames, each of which proved all remaining sessions again: 2,492 proofs per member for 100 reads.
Replicas pace refused proofs by not reading the connection (L3), which the valid session shares. The backlog formed while the first reads after the expiry waited for the retry budget.

**Wrong guess.** That those retries block the lane. A trace showed that the frames had a quorum of answers, and seconds without any retry.

**Fix.** A session that has expired by the host's clock, or that more than f members have refused, is not one of those eight.

| Expired workloads, pause between reads, round trip | Slowest valid read | Slowest 403 |
|---|---|---|
| 100, 1 s, loopback, before | 9.8 s | 10 s, and 74 of 163 got 503 |
| 100, 1 s, loopback | under 0.1 s | 0.6 s |
| 200, 1 s, 100 ms | 0.3 s | 0.7 s |
| 100, 10 ms, loopback | 0.3 s | 0.6 s |

**Elsewhere.** A frame of writes proves one session, and a new connection skips refused subscribers. A read that a frame carries still proves its refused session once.

**Cost.** None measured.

**Test.** `TestBacklogOfExpiredSessionsIsProvedOnce`.
