# A killed write left a private key in a hidden file for good

**Found by** a model tester, as a lead. Files are replaced through a temporary file with a random name, which only the writing process removed.

| `company reissue`, killed 40 times while it wrote a key | Before | After |
|---|---|---|
| Hidden files left | 39 | 1 |
| After one complete run | 39, each with a private key | 0 |

The same function writes credentials, the agent's tokens, and the wrapping key file, whose copy holds keys that are in use.

**Same mistake elsewhere.** The agent's renewal of a credential had its own temporary names, and so had `backup create` and `export`, which left a file of the backup's size per kill.
`sync` and the replica already clean up at their start. A killed `company create` leaves a hidden directory, whose keys belong to no company; that is unchanged.

**Fix.** All three use `config.CreateTemporaryFile`. It locks the file until it is renamed, and first deletes the directory's unlocked ones. An empty file may not be locked yet, so it stays for an hour.

**Rejected.** With one fixed name per target, a race between two writers could rename a partial file; a wrong deletion only fails a write. An age limit alone would keep the key after the repeated command, or end a slow backup.

**Cost.** Each write lists its directory, up to 65,536 names. The file stays until the next write there. Earlier releases' `.NAME.RANDOM` files are not recognized.

**Tests.** `TestWriteDeletesOnlyTemporaryFilesOfKilledProcesses`, `TestRenewalDeletesTemporaryFileOfKilledAgent` and `TestBackupDeletesPartialFileOfKilledCommand` fail without the fix.
`TestConcurrentWritesKeepEachOthersTemporaryFiles` guards the lock.
