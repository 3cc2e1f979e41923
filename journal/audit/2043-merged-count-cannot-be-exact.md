# No follower can compute an exact `count` from the read logs

A known issue of entry 1532. It stays open, because a fix needs another format.

**Symptom.** 20 runs of `kv get` gave a total `count` of 16 in `audit --follow`.

**Cause.** A read needs only q of n replicas, and each replica stores only the number of an interval's repetitions and the time of the last.

**Why no merge can fix it.** Take n=7 and q=5, with no faulty member, and reads within one millisecond.

| History | Record of each replica |
|---|---|
| Five repetitions reach all seven replicas | `count` 5 |
| Seven repetitions each miss two replicas, and each replica misses two | `count` 5 |

The logs are equal byte for byte, so any function of them is wrong for one history.

**Not taken.**

- The sum of all counts divided by q is right for the second history, but reports 7 for the first. It would invent reads, and one Byzantine member could raise it without limit.
- The highest count is 5 in both histories, and a Byzantine member controls it too.
- Sending every read to all n replicas costs 40% more evaluations, and binds neither a modified client nor one that cannot reach two replicas.

**What a fix needs.** An ID of each read that all replicas see, and a set of those IDs instead of a number in the stored record. That changes the read log's format, and ends the aggregation that bounds its size.

**Change.** `heptad audit --help` and the Go documentation now say that the count can be too low; only the operator's guide did. `TestMergedCountIncludesReadsOfDifferentQuorums` is still expected to fail.
