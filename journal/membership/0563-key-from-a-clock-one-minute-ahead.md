# Clients refused a key for 30 s after a small clock correction

**Found by** the simulator (seed 1500000169). All clocks were a minute ahead while a replica installed keys. After the correction, clients refused its binding as not yet valid, and with f others down no write got a receipt.

**Cause.** A replica replaces an active key that is not valid yet. It used the test for a key that it may install, which allows a further 30 s.

**Fix.** The active key must be valid now. Tightening both tests would keep a replica whose issuer is always 45 s ahead from installing any key.

**Cost.** One more rotation after such a step.

**Test.** `TestKeyFromClockThatWasOneMinuteAheadIsReplaced`.

**The same for a pending key** (seed 1500003628). A recovering replica waited up to 30 s for a pair from a clock that had since been corrected. While its pair is not valid yet, it now asks for another every 2 s,
and keeps the one that is valid sooner, so an issuer that stays ahead still gets its first pair installed. `TestRotationTakesKeyThatIsValidSoonest` fails without either half.

**A remainder** (a model tester, `fixes19-1`). "Now" was the later of log time and the wall clock, but log time keeps a lead of up to 40 s, and clients use their clocks. The active key is now judged by the wall clock, and replaced
only by a pair that is valid sooner; otherwise a replica whose clock is behind its issuer's would rotate without end. `TestKeyThatIsValidOnlyByLogTimeIsReplaced`, `TestReplicaWhoseClockIsBehindItsIssuerRotatesOnce`.
