# A pending candidate escaped the check of earlier lists

**Found by** a model tester (`core3-21`), on real processes. A replacement and then a removal were approved before the candidate started. Each check counted four possible voters of the first list, and together they gave five: a stale read and a forked log.

**Cause.** The check of [1430](1430-quorum-of-an-earlier-list.md) predicted only the promotion of the candidate that the change itself adds.

**Fix.** It compares the lists before and after the change with all candidates promoted. That is the worst subset, because a promotion never lowers f or brings a voter back.
While a candidate is pending, the hand-over does not cover the current list either, so that is checked too, with the stopped voters as lagging. Removing a lagging voter or a candidate raises no count.

**Limit.** For the current list, a status is no durable fact. A voter that stops between the last approval and the hand-over is not counted. By arithmetic, that matters with nine voters, a removal and a pending replacement, not with seven or eight. Let a candidate start, or remove it, before a further change.

**Cost.** A removal beside a pending candidate can be refused while voters are down.

**Tests.** `TestM9RemovalCountsPendingCandidates` and `TestM9RemovalBesideCandidateCountsStoppedVoters`. Both fail without the fix.

**Known issue,** listed after a review. `TestRemovalAndPendingReplacementLeaveFirstListNoQuorum` shows the limit in the simulator: both hand-overs end, and six of the nine voters could then vote under the first list. No fork was run. 2001 fixes that schedule.
