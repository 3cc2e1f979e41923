# A snapshot never ended beside a writer of random keys

A model tester found it in the fix of 343 (fixes2-6). At a round trip of 600 ms, `kv export` ended only after the writer had stopped.

**Cause.** Each round has other keys to read, and one of them has always changed again before it is read.

**Fix.** The change log names the version that such a key had at the point, so the round reads that version. It then reads the later changes, and
accepts the result if those were only puts, which leave an earlier version and the metadata as they were.

| 10,000 keys at 600 ms, one run each | Without the fix | With it |
|---|---|---|
| 200 changes per second | Unfinished after 230 s | 63 s |
| 1,000 changes per second, the tester's case | Not repeated | Unfinished after 230 s |

So the tester's case stays open. Another model tester confirmed that (fixes5-2): in three runs the commands had all ended only 50 to 54 s after the
writer stopped, although each key changes only once per 10 s. In its trace a round first spends 23 to 25 s on the 8,000 to 9,900 contended keys, and so reads
versions 40 to 60 s after the point. One pruned version then discards the round. The multi-gets appear not to overlap, so the client's order of reads may be
the limit rather than the link. Neither skipping that first read nor replicas that keep a state for a reader was tried.

**Cost.** A second read of those keys and of the change log. It does not help if the version is pruned or deleted by then.

**Test.** `TestSnapshotCompletesBesideAWriterOfChangingKeys`. The expected failure of 343 now needs writes that prune.
