# A reopening reset the damage counters, and needed the issuer

**Found by** a model tester (`upgrade-5`): after the loss of a value file, `HeptadStateDamageFound` never fired. Reading the code showed the second effect: with its issuer down, a replica that had rebuilt its state stayed out.

**Cause.** After a rebuild, `RunWith` built everything anew, also what belongs to the process: its counters, the issuer's position and the channel credentials.

**Fix.** `inheritFrom` passes these on. The disk is compared with the last position that the process itself has produced, which no issuer's exceeds, or else with the issuer's first answer. So C3 is no weaker.

A counter that is 1 at the first scrape shows no increase, nor does one that is 1 before and after a restart. The alert therefore also fires on any damage in a process's first hour. A disk that is moved aside counts too, also after a fork.

An emptied `state/` raised no alarm at all while the WAL could replace it. A start now reports a checkpoint that the WAL names and the store lacks.

**Tests.** `TestReopeningAfterDamageNeedsNoIssuer`, `TestDamageCountersOutlastReopening`, `TestLostCheckpointRaisesAlarmEvenIfWALReplacesIt`.

**Limits.** A replica that votes with an interim key (M7) needs its issuer for another one after a reopening. A reload still resets the counters.
