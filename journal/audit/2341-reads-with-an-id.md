# Reads with an ID

**Problem.** Entry 2043 shows that counts of repeated reads cannot be merged exactly without an ID that all replicas see. Independent requests have one.

| Option | Result |
|---|---|
| Keep the aggregation, with a list of IDs instead of a count | A read can be the first of its interval at some replicas and a repetition at others, whose records follow 10 s later. The follower would have to remember every ID and its members for that long. Not built |
| A record for each read, with the request's 16 bytes and the index | Nearly half as much disk again, none of it compressible |
| **A record for each read, with a hash of those in 8 bytes** | The ID only has to tell apart equal reads of one reader within seconds. The merger's key gains one field, and a member's further rounds join the first |

**Cost.** A distinct read takes 8 bytes more, by calculation 43 instead of 35. A poller loses more: each read now counts toward its identity's allowance, so at one read a second its records become excess records after about 40 minutes of each hour. A flood gains nothing, since it could always use distinct keys.

A flag in the record's first byte marks the ID, so earlier files read as before. Records without one are still aggregated, and their counts can still be too low.

**Buffering.** An evaluator collects a batch's records in its own buffer, and takes one shard's lock per batch instead of one per read. That is about 2% of a get's time in the profiles of 2340.
The encoder takes 1.2 to 1.4 µs per read on a busy machine: 45% compression, 28% the map of allowances, and 10% the records. It was not changed.
