# PgBouncer's refusal was taken for an outage

A model tester found it. Behind PgBouncer, a refused published password was never replaced, and an interrupted administrator's rotation never tried its pending password.

**Cause.** PgBouncer answers a wrong password with SQLSTATE 08P01, which the engine did not know.

**Fix.** 08P01 counts with one of the two messages that PgBouncer's source has for a wrong password. Counting every 08P01 was rejected, because `max_client_conn` has that code too. Trying the pending password after any failure was rejected, because it adds failed logins to each outage.

**Test.** `TestServerSetups/postgresql/PgBouncer`, `TestClassifyPostgreSQLError`.

**Cost.** It depends on two message texts. The test needs PgBouncer.
