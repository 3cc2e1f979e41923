# `Close` and `SetCredential` deadlocked in callbacks

**Found** by a model tester (leads-7), in `OnRenew` and `OnTrustChange`.

**Cause.** `OnRenew` ran under the renewer's mutex, and `OnTrustChange` on a goroutine for which `Close` waits.

**Fix.** `OnRenew` runs outside the mutex, and no renewal starts meanwhile. `Close` must still wait for both, or a short-lived program would not store
what it renewed, and it cannot tell that a callback is its caller. So that wait ends after 4 s (386), which also covers `GetJWT`.

**Cost.** `Close` takes 4 s when a callback calls it.

**Test.** `TestOnRenewCanCallItsSession`, `TestOnTrustChangeCanCloseItsClient`.
