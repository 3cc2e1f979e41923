# A publication waits for PostgreSQL's standbys (partly open)

A model tester found that [a lagging standby refuses each new password](1402-lagging-read-replica.md).

**Cause.** `publish` followed one login at the primary.

**Fix.** `login` first waits until `pg_stat_replication` shows that each standby has replayed the change. The wait ends after a third of `timeout`, so that a deliberately delayed standby prevents no rotation; the rotator then logs a warning. Without `pg_read_all_stats` the positions are NULL, and it waits that long whenever a standby is connected.
Failing the attempt instead would not help: the next one sets another password, which lags as long.

**Open.** A longer lag, a cascaded or disconnected standby, and replicas of MySQL and MariaDB, whose primary does not report their positions. Those need the consumers' addresses in the configuration.

**Test.** `TestServerSetups/postgresql/WaitsForStandby`. `LaggingStandby`, with a lag of an hour, is still expected to fail.

**Cost.** Two more statements per rotation. With a standby and without that role, each rotation holds one of `max_connections` slots for 10 s by default.
