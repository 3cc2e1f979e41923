# A killed offline command left a copy of the state for good

**Found by** a model tester (`operator3-2`). After `backup export` got SIGKILL, `replay-N/` kept a WAL and links to every value file, so ciphertext outlived its purge.

**Cause.** Only a deferred call deleted the directory, and its name is random.

**Same mistake elsewhere.** `restore plan`, `approve` and `apply` make the same copy, `approve` another in the company's directory, and a killed dry run left `restore-staging` with signing keys.

**Fix.** Each copy lies in a directory that its command locks from creation to deletion. The next command that makes a copy there, and a replica's start, delete the unlocked ones, also those of earlier releases.

**Rejected.** The copy's own lock is taken only after the cloning. A deletion before that would have made the command take the disk for empty.

**Cost.** One directory listing per start. A copy in the company's directory, beside the backup that it was made from, stays until the next one is made.

**Tests.** `TestStartDeletesCopyOfKilledOfflineCommand` fails without the fix. `TestOnlyAbandonedTemporaryDirectoriesAreRemoved` covers the names and the lock.
