# One host's writes stalled for 43 s

**Symptom.** `make independent-check` failed at 9ea866d1, in the default build, with the seed 5935885484682695609. It had passed in the two runs before, on nearly the same code. No answer was wrong.
The check that failed requires that a workload has shared a frame in the 2 s before its revocation, and that workload had saved no write for 2.5 s.

**What the history shows.** Its host had been overloaded until second 14.7, and all replicas were killed at 15.7. The host's 13 open writes were saved at 16.8. Its next saved write was at 60.0.
Meanwhile its reads succeeded, other hosts wrote, and two replicas gave stale reads. Its writes ended at their deadlines as not sent. The check "service resumes within seconds" held, so it does not cover each host.

**The cause is not known.** One frame in flight can hold a host's lane of writes in two ways, and the recording has no state of the host that would tell them apart:

- `computeQueueEndTime` lets an expensive frame wait 8 s plus 40 s per MiB while a quorum holds it. 43 s would need a frame of 0.9 MiB, and I see no source of one.
- `waitsForBacklog` and `findMembersInTransit` have no bound while a quorum counts as backlogged.

The stall ended 60 s after the recording had started, so a periodic event may have ended it. Both mechanisms belong to streams. Independent requests passed the one run that they had of this check, which does not show that they are free of it.

**The test is unchanged.** Waiting for a shared frame before the revocation would make it pass, and would hide the stall. So it can fail again. This is known issue 196.

**Later.** Streams were deleted, and both suspected mechanisms with them. A model tester then repeated the sequence 20 times without such a stall ([3150](../testing/3150-final-check-of-independent-requests.md)), so the row is gone. The cause was never confirmed.
