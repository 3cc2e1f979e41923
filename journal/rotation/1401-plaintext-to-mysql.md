# MySQL could receive a password in plaintext

A model tester found it. By the code, the default `tls=preferred` continues without TLS, and MySQL's statement has the password itself. A server without TLS confirmed that the rotation ran.

**Cause.** MariaDB receives a hash and often lacks TLS, and both shared one default. MariaDB was also recognized by a version text that an option can change.

**Fix.** The fence refuses MySQL on a connection that has fallen back to plaintext. `tls=false` accepts it explicitly. MariaDB is recognized by a comment that only it executes. The default still verifies no certificate, because MySQL's own is self-signed; `tls=true` does.

**Test.** `TestServerSetups/mysql/PasswordPolicies/Plaintext`.

**Cost.** MySQL without TLS needs `tls=false` after the upgrade.
