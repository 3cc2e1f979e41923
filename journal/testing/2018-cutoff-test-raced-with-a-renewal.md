# A test of the cutoff raced with its own renewal

`TestCutoffEndsOnlyEarlierOperators` failed once under the race detector, on a loaded machine.

**Cause.** Its operators were backdated by 30 days and valid for one more hour, so each session renewed at once. Under protocol version 2, a renewed operator cannot set a cutoff (1707). The test passed only if its write came first. A sleep of 2 s before the write made it fail.

**Fix.** The operators last 90 days, so no renewal is due, as with `company create-operator`. The assertions are unchanged, and the test passes with that sleep.

**The race run of the client** is in CI again, beside the steps that need few cores. It omits two more tests that `make test` runs. `TestSnapshotCompletesWithMoreContendedKeysThanAPointOutlasts` reached its minute under the detector in two of three runs on a loaded machine,
and `TestSnapshotWaitsForCommitmentsOfSeveralDataKeys` had timed out once before (1754).
