# A snapshot's requests timed out behind one another

A model tester found it (fixes2-5). Over 5 Mbit/s, `sync` never finished a prefix of 8 MB, and `kv export` reported no quorum.

**Cause.** Eight multi-gets share the link, and each one's timeout ran while the others' bytes arrived.

**Fix.** A request's timeout restarts whenever another request of the snapshot succeeds or a read is in transit. Completions alone would not do, since
frames that share a link end together.

The same tester suspected that a long `--timeout` delays the repair of files, which followed only a finished read. `FollowPrefix` now has a timer of
its own for that. An empty object under `--fields` now counts as no value (356).

**Cost.** A goroutine per request. A read in transit can extend a timeout by up to two minutes.

**Test.** `TestSnapshotTimeoutWaitsForBytesInTransit`, `TestEmptyUpdatesNeedNoCompletedRead` and `TestObjectWithoutFieldsIsNoValue`.
