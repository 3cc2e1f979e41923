# Watchers of a busy key

256 watchers on 16 hosts followed a key with 7,000 writes a second. Reads reached 0.55 of saturation, and 36% were on time after the surge. A fifth of the replicas'
CPU decoded change records: the cache's window holds about one second of such a key, and each reader with an older cursor rebuilt it.

- A window is no longer rebuilt backwards. A read that it does not cover scans the records, and each is decoded once for all readers. The scan and its budget are the
  same with and without that cache, so members still agree on a page.
- A host sorts its watches. One with the name and cursor of the last page is only authorized, and gets an empty result, which repeats the page.

With both, and [173](../request-path/0173-poller-and-relay-batches.md), reads reached 1.36 of saturation and all were on time afterwards. They were not measured apart. With 1,000 hosts each
watcher has its own host, and a read of 1,000 changes took 900 ms at weights of 12 and 1 for admitted and new bulk reads. The backlog grew, and 92% were on
time afterwards. At 24 and 3 it took 310 ms, and 99.9% were.

## Safety argument

The empty result is part of the combined result, whose digest q members state (R3), so it is a correct member's. That member emits it only if the watch's name and
cursor equal those of the last result with changes, and if the watch's own session passes the same authorization in the same state. A page depends on the name, the
cursor, the last block and the state, but not on the reader. So the repeated page is the one that the watch would have got. Member and client both take "the last result
with changes" from the same list. The combined last change covers the page through the first watch, and each reader's access through its own query (R4).
