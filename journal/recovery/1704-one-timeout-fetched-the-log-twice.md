# One late response made a catch-up fetch half of the log twice

Found by a model developer, when a change of the hosts' packets shifted `TestO9CatchUpOnSlowLinkFetchesLittleTwice` to a schedule that seed 2 already had.

**Cause.** On a link of 10 Mbit/s, the first request for the log timed out after 200 ms. After any failure, consensus also fetches the blocks that it knows of, in case Byzantine members withhold confirmations. 31 MiB crossed the link for 20.

**Fix.** Consensus joins after the second failure.

**Test.** That test's case with seed 2.

**Cost.** Withheld confirmations delay a lagging replica by one more request timeout.
