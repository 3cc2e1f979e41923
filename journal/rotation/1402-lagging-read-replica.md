# A lagging read replica refuses a new password (open)

A model tester found it. A PostgreSQL standby that replayed 3 s late refused each newly published password for that long.

**Cause.** `publish` follows one login at the administrator's server.

**Fix.** None; the options were rejected on paper. A fixed delay covers only lags below it, and holds a slot meanwhile. `pg_stat_replication` shows positions only with `pg_read_all_stats`, and omits disconnected and cascaded standbys. Waiting for all would let a deliberately delayed standby block revocations.
A fix needs the addresses that consumers use, as a new field, and a `login` at each.

**Test.** `TestServerSetups/postgresql/LaggingStandby`, which is expected to fail.

**Cost.** Failed logins for as long as the lag.
