# One unreadable value stopped `sync`

A model tester found it (connectors-14). With the issuer down and one value under a new data key, a purged secret stayed on disk and a removed file
stayed missing.

**Cause.** `ReadSnapshot` failed as a whole, and the retry loop never applied an update.

**Fix.** With `ErrDataKey`, `ReadSnapshot` still returns the other values and lists `UnreadableKeys`. `sync` keeps those files and applies the rest.
Every retry also restores files, so that goes on during any outage. `exec` ignores such an update, because a command gets the values of one point.

The test first expected exactly two starts of the command. There were three, and all were valid points: a read that had waited for the issuer
completed at its earlier point.

**Cost.** The other keys wait for one `--timeout` per attempt.

**Test.** `UnavailableDataKey` in `internal/endtoend/delivery`.
