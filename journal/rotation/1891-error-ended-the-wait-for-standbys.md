# Any error ended the wait for standbys

**Found by** a model tester.

**Symptom.** While a pair of administrators rotated, a standby that lagged by 1 s refused 1 to 5% of the new passwords.

**Cause.** A new version of the `connection_key` closed the engine of a running attempt, and [the wait](1622-publication-waits-for-standbys.md) treated that error like its timeout.

**Fix.** Only a confirmation or the timeout ends the wait. After an error, it reads the `connection_key` again and retries with that engine.
Counting an engine's users was not taken: it covers neither a broken connection nor an ended password.

**Test.** `TestServerSetups/postgresql/InterruptedWait` has those three cases, and fails without the fix. The model test has no connections, so it cannot find this kind.

**Cost.** A server that always refuses the query delays each rotation by a third of `timeout`.
