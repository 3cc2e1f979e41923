# A rollback to a printed time chose the version before it

A model tester copied a version's time from `kv metadata get` into `kv rollback --at`. The table had whole seconds, so the version was later than its own time.

The table now prints the fraction, as do `rotator status`, and `kv restore` for its backup. Rounding `--at` up to the end of its second was rejected: it would select a mistake that followed within that second. `audit` prints JSON, which has the fraction.

Test: `testRollbackToPrintedTime`. Cost: wider columns.
