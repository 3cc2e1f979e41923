# An administrator stays `failing` after its password works again

**Found by** a model tester. Entry 1802 fixes it for PostgreSQL and Redis.

**Cause.** After one refusal, `rotateIfRefused` no longer tests that version of the URL, and only that test clears the error.

**Why it is open.** The suggested backoff would repeat refused logins without limit. MariaDB's `max_password_errors`
counts them without a time limit, so it would lock the account, which is worse than a wrong status.
