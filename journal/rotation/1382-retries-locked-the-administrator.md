# Retries locked the administrator's account

A model tester found it. With MariaDB's `max_password_errors=5`, an interrupted administrator's rotation blocked that account, and so all rotations.

**Cause.** The other credentials retried the outdated URL independently.

**Fix.** They read the administrator's record and wait for its lock. A single administrator's attempt takes all of its database's slots. Below that, `loginGuard` lets one login at a time test a password that was not accepted in the last second, and repeats a refusal from memory for 1 to 16 minutes.

A password that someone changes in the database and never saves still reaches a limit of five, after 15 minutes with one rotator. Never trying again would make a transient refusal permanent.

**Test.** `TestServerSetups/mariadb/Lockout`, `TestLoginGuardLimitsRefusedLogins`.

**Cost.** If the database accepts a refused URL again, a running rotator notices up to 16 minutes later.
