# `audit --follow` skipped lost changes before its first one (`upgrade-8`)

Found by a model tester.

**Cause.** The cursor had no position until a change was printed, so there was nothing to compare the next index with.

**Fix.** `findStart` turns the options into a position once, which is saved even if it is 0. From there on every index gets an entry or a `gap` line, also at the end of the history.
A restart after `--from-index` at the head no longer prints the whole history.

**Test.** `TestAuditFollowerReportsGapBeforeItsFirstEntry`.

**Cost.** A first start whose `--since` reaches into deleted entries waits a minute for them, and then prints a `gap`.
