# A catch-up stopped at suspensions that had been lifted

**Found** by a model tester (`consensus-1`). A replica with an empty disk replayed the log up to an epoch that suspended two of its three peers, and stayed there.

**Cause.** It applied that epoch's suspensions to today's statements, so no f+1 members could confirm the lift.

**Wrong guess.** The report suggests ignoring them when the trust file's list is later. But no change of the list is needed: with seven members, two lifted
suspensions and two replicas down leave two confirmations. The test uses that case.

**Fix.** An epoch's suspensions end for a replica once f+1 voters state a later epoch. Suspended members alone are at most f, so they cannot bring that about.

**Cost.** A lagging replica can count a member that is still suspended, as one that lags from before the suspension always did.

**Test.** `TestK3LiftedSuspensionsDoNotStopCatchUp`.
