# MySQL's password history stopped rotations for good

A model tester found it. With `password_history=5`, every attempt after an interrupted one failed with error 3638.

**Cause.** The attempt set the same password again.

**Fix.** Attempts have new passwords (entry 1385). A single administrator skips the statement if its session has logged in with the pending password.

**Test.** `TestServerSetups/mysql/PasswordPolicies/History`.

**Cost.** None.
