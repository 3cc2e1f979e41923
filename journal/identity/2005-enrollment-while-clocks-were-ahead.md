# An enrollment while the clocks were ahead escapes a cutoff (`core4-2`, open)

Found by a model tester. v0.4.0 has it too.

**Cause.** A cutoff compares first issuance times, and cannot lie in the future. A certificate from a time when the issuer's clock was ahead looks like one that was issued after the cutoff.

**No fix was attempted.** The tester proposed that a renewal counts a future first issuance as 0. A thief need only wait until the certificate's validity begins, and then needs no renewal.
Meanwhile every honest workload of that period would be refused if its company had ever set a cutoff. A sound fix orders issuances by the log, which changes the certificates and the execution.

**Test.** `TestEnrollmentWhileClocksWereAheadIsCoveredByLaterCutoff`, an expected failure. A model reviewer found that my first version had no control, and failed with a correct clock too.
