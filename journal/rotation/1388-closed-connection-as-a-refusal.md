# A closed connection counted as a refused password

A model tester found it. One closed connection of the periodic login test caused a rotation, which ended the previous password early.

**Cause.** pgx retried without TLS, `pg_hba.conf` refused that with 28000, and the engine took every 28000 for a wrong password.

**Fix.** Only `ErrPasswordRefused` causes a repair. 28000 sets the state `failing`, and beside a network error it counts as an outage. A second login as confirmation was rejected: it doubles the failures under a lockout policy.

**Test.** `TestServerSetups/postgresql/DisabledUser`, `TestClassifyPostgreSQLError`.

**Cost.** A published user with `NOLOGIN` is reported, and no longer replaced by the other.
