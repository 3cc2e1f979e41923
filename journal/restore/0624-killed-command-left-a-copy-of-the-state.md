# A killed offline command left a copy of the state for good

**Found by** a model tester (`operator3-2`). After `backup export` got SIGKILL, `replay-N/` kept a WAL and links to every value file, so ciphertext outlived its purge.

**Cause.** Only a deferred call deleted the directory, and its name is random.

**Same mistake elsewhere.** `restore plan`, `approve` and `apply` make the same copy, `approve` another in the company's directory, and a killed dry run left `restore-staging` with signing keys.

**Fix.** Each copy lies in a directory that its command locks from creation to deletion. The next command that makes a copy there, and a replica's start, delete the unlocked ones.

**Rejected.** The copy's own lock is taken only after the cloning. A deletion before that would have made the command take the disk for empty.

**Cost.** One directory listing per start. A copy in the company's directory, beside the backup that it was made from, stays until the next one is made.

**Tests.** `TestStartDeletesCopyOfKilledOfflineCommand` fails without the fix. `TestOnlyAbandonedTemporaryDirectoriesAreRemoved` covers the names and the lock.

## Regression: the cleanup of temporary copies deleted an operator's directory

**Found by** a model tester (`fixes16-1`). `restore approve` deleted `restore-staging/` in the company's directory, with the backups in it.

**Cause.** The cleanup recognized a copy by its name alone, and created the lock file that it then took.

**Fix.** It deletes only a directory that already has the lock file, now named `HEPTAD-TEMPORARY`. That file is deleted after the data, so an interrupted deletion is completed.

**Same mistake elsewhere.** Of the other recursive deletions, a dry run's removal of the data directory that it had created could include another process's files. It now removes only an empty directory.

**Rejected.** Recognizing a copy by its layout: an operator's own copy of a data directory has the same one.

**Cost.** The copies that killed commands of earlier releases have left have no marker, so the operator deletes them.

**Test.** `TestDirectoriesOfOperatorWithTemporaryNamesAreKept` fails without the fix.
