# With two administrators, a rollback of the URL changed the password of the URL's own user

**Found by** a model tester. It was a regression.

**Symptom.** After a rollback of the URL or a delete of its record, the key's URL was refused from `apply` to `publish`.

**Cause.** The other user's password was accepted first, so the next user was the URL's own. `NewAttempt` took that
for a single administrator, which never republishes.

**Fix.** A pair republishes any accepted credential unless a rotation is requested. Without a record, the URL is tested first.

**Tests.** `TestAdministratorsKeepPasswordsAfterRollbackOfURL`, `TestURLOfAdministratorsIsTestedFirstWithoutRecord`.

**Cost.** None known.
