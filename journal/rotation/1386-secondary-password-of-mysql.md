# MySQL's secondary password outlasted a revocation

A model tester found it. A password that `RETAIN CURRENT PASSWORD` had kept still logged in after `--revoke-previous`.

**Cause.** `IDENTIFIED BY` replaces only the primary password.

**Fix.** `DISCARD OLD PASSWORD` follows in the fenced session. The clause is in a version comment for 8.0.14. Only MySQL 9.6 was run.

**Test.** `TestServerSetups/mysql/PasswordPolicies/SecondaryPassword`.

**Cost.** One more statement. The test needs MySQL.
