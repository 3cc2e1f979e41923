# After a period of slow disks, a primary whose disk hung stopped all writes for minutes

**Found by** a model tester (`core2-3`). All syncs took 1.5 s for a while, the primary's then hung, and the other six disks recovered. Nobody suspected it for over 200 s; the code allowed 880 s.

**Cause.** Three factors multiplied. Old commit latencies kept the timeout at 10 s, because they count up to the slowest stated disk, which was the hung one. The backlog of writes made the cluster busy, which is eight times that.
And the allowance for the next heartbeat was added on the monitor's clock, where one second is ten timeouts.

**Fix.** A primary that states a sync of 10 s is suspected at once, unless a quorum is slow too. Old commit latencies end 10 s after they expire, whatever is stated, which also bounds a liar. The heartbeat's allowance is one interval of real time.

**Failed attempts.**

- Scaling the heartbeat's allowance by the current timeout. Time that had accrued under a short timeout then met a small allowance when the timeout rose, and slow disks alone caused four view changes where there had been none.
- Ignoring hung disks among the stated ones, instead of suspecting their owner. Commits of several seconds expire only after three times as long, so the write took 22 s.

**Result,** simulated, with two successive primaries that hang: 8.5 s after the repair. With two liars that state 9 s and send nothing else: 17 s.

**Cost.** A busy primary that proposes nothing is suspected after 1.8 s on a local network, instead of 8.8 s.

**Tests.** `TestV4TimeoutOfSlowDisksEndsWithThem`, `TestV4HeartbeatIntervalDoesNotGrowWithTimeout`.
