# A lagging replica flooded its link with block fetches

**Found** by a model tester (`consensus-3`). For 24 MiB it received 234 to 445 MiB, and writes stalled for 42 to 75 s.

**Cause.** It asked the next member every 40 ms, for 2 MiB each time, beside the catch-up of the log. The responses also delayed votes.

**Fix.** A request waits while its source's bytes arrive, for at most 10 s more. Blocks that the log's catch-up covers are not fetched singly, until that fails once: liars can withhold its
confirmations. Responses are bulk messages.

**Second attempt.** The script passed, but a log of the messages showed 127 responses from one member. Its resent votes had each started a fetch at once. Four requests may now be
outstanding, besides those that a vote waits for.

**Result.** 30 MiB and 12 s in the script, one run.

**Tests.** `TestO9CatchUpOnSlowLinkFetchesLittleTwice`, `TestO9ResentVotesStartFewFetches`.
