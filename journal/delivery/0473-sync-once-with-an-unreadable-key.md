# `sync --once` kept a purged file while another key was unreadable

A model tester found it (clients2-3).

**Cause.** Only the following mode applied a snapshot with unreadable keys. `--once` returned at any error, so one such key stopped every other file.

**Fix.** Both modes use `ApplySnapshot`. `--once` then exits with 1. `exec` and `kv export` must have all values, and are unchanged.

**Cost.** None.

**Test.** `testUnavailableDataKey` now also runs `--once`.
