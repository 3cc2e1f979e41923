# Only the host can bound the write of a fast clock (open)

This continues entry 1438. No code was tried.

**No rule of the replicas fixes it.** A host whose clock is two minutes ahead signs exactly the bytes that a correct host signs two minutes later. If the network delays them that long, no replica can tell the two apart,
and it must accept the second. A lower limit on the deadline's distance, or a signed time of sending, only refuses the copies that arrive early.
So `TestWriteOfHostWithFastClockEndsWithinTwoMinutes`, which signs the late deadline itself, can pass only for a prompt delivery. A fix needs a test whose host has a skewed clock.

**Design.** Before its first write, and after its wall clock has stepped against the monotonic one, a host takes the median `wall_time_ns` of the status reports of at least 2f+1 voters, which lies between two correct clocks.
It subtracts its lead over that from the signed deadline. v0.4.0 sends those reports, and they do not stand still during an outage as log time does.

**Cost of that.** One more round trip before each process's first write. A host that cannot get the reports must not send, or else keeps the bug in the outages in which it matters.
