# A blocked job or write stalled other clients

**Found by** a model's review ([194](../reviews/0194-review-of-the-poller-and-blocked-writes.md)), and listed as K4.

**Causes.** Small jobs run inside the poll of all connections, so one that waited for a disk stalled every other. A write that waited for its quota stopped the reading of its connection, and so the reads and revocations of its host's other sessions, for up to 10 s.

**Fixes.** A watchdog notices a poll that has been in its handlers for 100 to 200 ms, and hands the ready connections to their own goroutines until it ends. Running no job in a poll was not tried: it costs a wake-up per request.
A connection with several sessions is still read beside its blocked writes, while its identity has at most 1,024 of them and a quarter of their memory quota.

**Cost.** Two timers per replica. A flood can queue that many more writes before its connections stop. The relay's timer still waits for a stalled poll; hosts then read directly.

**Tests.** `TestHandlerThatBlocksInPollStallsNoOtherConnection` and `TestBlockedWriteStallsNoOtherSessionOfItsHost` fail without the fixes. `TestBlockedWritesOfSharedConnectionAreBounded` covers the limit.
