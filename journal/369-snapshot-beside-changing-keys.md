# A snapshot never ended beside a writer of random keys

A model tester found it in the fix of 343 (fixes2-6). At a round trip of 600 ms, `kv export` ended only after the writer had stopped.

**Cause.** Each round has other keys to read, and one of them has always changed again before it is read.

**Fix.** The change log names the version that such a key had at the point, so the round reads that version. It then reads the later changes, and
accepts the result if those were only puts, which leave an earlier version and the metadata as they were.

| 10,000 keys at 600 ms, one run each | Without the fix | With it |
|---|---|---|
| 200 changes per second | Unfinished after 230 s | 63 s |
| 1,000 changes per second, the tester's case | Not repeated | Unfinished after 230 s |

So the tester's case stays open. That link reads about 430 keys per second, less than the writer changes, and by estimate some version is always pruned
before it is read. It needs replicas that keep a state for a reader.

**Cost.** A second read of those keys and of the change log. It does not help if the version is pruned or deleted by then.

**Test.** `TestSnapshotCompletesBesideAWriterOfChangingKeys`. The expected failure of 343 now needs writes that prune.
