# The simulator lacked the lies and checks of v0.4.0's halts

**What existed.** Votes and executed sequence numbers were checked against the disk. Every seed ended with its Byzantine members stopped, but in four of five they had first helped the cluster to converge.

**Checks.** They draw no random number, so every seed keeps its schedule.

- Confirmations, committed sequence numbers, log responses and checkpoints must be durable when sent.
- `forgotten_statement`: a checkpoint stays stated, and a decision stays in the WAL, until q members can have stated a later checkpoint. It detects the causes of 1304 and 1436 before any halt.
- W7: no put takes effect after a get that began when it was overdue.
- `ErrForked` is a failure. The simulator used to reopen such a replica silently.

**Lies,** from seed 3,000,000,000 on and from their own streams: those of `quorum-1` to `quorum-5` and `member-1`. Half of these seeds silence the liars when the faults end.
195 such seeds passed, before the last changes of the checkpoint check. Nobody has measured how many seeds each lie needs to find its bug again.

**Not added.** `member-2` has no lie. `member-3` and the forged snapshot under a smaller list need more faulty members than some earlier list tolerates, which random seeds exclude, so they have only scripts.
Filler bytes (1437, 1442) may cost 10 s, which exceeds the progress bound. The harness's liars got nothing.

**Found.** A stated checkpoint must be the store's or in the synced WAL. That failed in several fixed seeds, because of a real bug (1875).
