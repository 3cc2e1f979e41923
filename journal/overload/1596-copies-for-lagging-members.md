# A large write was sent again to members that only lagged

**Found by** a model, while tracing `TestBacklogBeyondTheQueueIsSentOnce`. Its 28 writes of 1 MB were repeated in each of eight seeds, 25 times in all.

**Cause.** No queue had refused them. Once f+1 members had executed a write, the others had 1 s, however long the backlog was. The new attempt went to all.

**Fix.** For an expensive frame, the others may take twice as long as the first f+1, up to the time that already applied before any reply.
Two of the eight seeds then repeat a write, 13 times in all.

**Test.** `TestLargeWriteIsNotRepeatedForLaggingMembers`.

**Cost.** If a reply to a large write is lost, the next attempt waits as long again as the write has taken.

**Still open.** With 100 such writes of one identity, full queues refuse most, and hosts sent 150 further copies. Each host has one write, so no limit within a host helps.
