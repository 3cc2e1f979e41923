# A repaired administrator stayed `failing`

**Found by** a model tester (entry 1634).

**Cause.** After one refusal, no engine tested that version of the URL again, although only MySQL and MariaDB lock an account after refused logins.

**Fix.** PostgreSQL's and Redis's administrators are tested in every turn, like other users. For MySQL and MariaDB, the saved error says that the password is not tested again, and names the remedy.

**Open for those two.** Only a login shows that the password works, each refused one counts toward `max_password_errors`, and a refused administrator can read neither the limit nor the count.
So every schedule that notices a repair at any later time also locks the account of a password that stays wrong.

**Tests.** `TestServerSetups/redis/RepairedAdministrator`; `mariadb/RepairedAdministrator` requires the error's text, and is expected to fail.

**Cost.** Up to one refused login per rotator every 10 s, which a PostgreSQL extension that bans users would count.
