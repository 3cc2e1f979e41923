# `Client.Close` waited for each session in turn

**Found** by a model tester (client-6): 53 s for 300 sessions with a paused issuer.

**Cause.** Stopping a renewer needed the mutex that a renewal holds, and the sessions not yet reached kept starting renewals.

**Fix.** `Close` first stops all renewers by a flag, and then waits for those in progress under one deadline of 4 s.

**Cost.** `Close` can return while an `OnRenew` or `GetJWT` that takes longer still runs.

**Test.** `TestCloseDoesNotWaitForEachSessionInTurn`.
