# A put of 1 MiB needed 135 KiB/s

**Found by** a model tester, as a regression from [1438](1438-deadline-of-a-fast-clock.md). All seven copies shared the host's link, so none had arrived at the deadline of 55 s.

**Fix.** After 20 s, the rest of a message goes to the f+1 channels that have the least left. One of them is correct and gets the write ordered. The others answer from their result caches.

**Rejected by reading.** That order from the start would slow every large put on a fast, distant link, and make backups fetch its body.

**Test.** `TestLargestValueCrossesSlowHostLinkBeforeItsDeadline`, at 75 and 100 KiB/s. It fails without the fix. v0.4.0 needed about 90 KiB/s.

**Cost.** The primary or backups may fetch such a body from peers. If about 100,000 other writes execute before the last needed copy arrives, the host sends the request again for its outcome.
