# With SettleTimeout, a canceled write was sent after the outage

**Found by** a model tester (`history-4`). A purge that was canceled after 1 s of an outage returned after 12 s, and took effect.

**Cause.** The context was replaced when the write was queued, and a host sends nothing without a quorum of connections.

**Fix.** The host calls `Write.OnFirstSend` under the pool's mutex, and the context is replaced there. So a write is either canceled and never sent, or sent and awaited. The signed deadline
is also set at the first attempt, so time in the queue does not shorten it.

**Cost.** None.

**Tests.** `TestSettleTimeoutDoesNotApplyBeforeWriteIsSent` fails without the fix. `TestSettleTimeoutReplacesContextOnceWriteIsSent` and `TestW4LifetimeStartsAtFirstAttemptAndOutcomeIsFetchedAfterIt` cover the time after the first attempt.
