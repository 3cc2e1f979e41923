# `company rewrap` timed out and made no progress

**Found** by a model tester (identity-7), with 301 versions and 40 ms round trips.

**Cause.** It read the versions one by one, oldest first, under one timeout per namespace.

**Fix.** Batches of up to 128 versions go from the newest to the oldest, with 32 reads in flight, and `--timeout` bounds each batch. A first grant
uses the same batches. It still has one timeout, and its error names `rewrap`.

**Cost.** More, smaller writes.

**Test.** `TestRewrapSavesNewestVersionsFirstAndReadsThemConcurrently`.
