# Flags read 010 as octal, and a transaction took a past expiry

A model tester suspected both from the code, and tests confirmed them. `kv rollback --version 010` selects version 8. A put with a past `expires_at`
hides the key's value, and the year 1 meant no expiry.

**Cause.** The flag library accepts Go's integer notations. Only `kv put` compared the time with the clock.

**Fix.** Every integer flag of every command refuses a leading zero, a base prefix and underscores. `kv txn` requires a future time.

**Cost.** A script that pads numbers with zeros gets exit status 2.

**Test.** `TestIntegerFlagsAreDecimal` and `TestTransactionRefusesAPastExpiry`.
