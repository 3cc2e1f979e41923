# A restore wrote a genesis file that no process could load

**Found by** a model tester (`operator-3`). Seven approvals with 12,600 revocations each exceeded the 8 MiB of a configuration file. `apply` succeeded, and every server and restore command then failed.

**Cause.** Only the reader had a limit.

**Fix.** An approval has at most 32 MiB, and a genesis record 256 MiB. The functions that build them check what the readers check. Storing each revocation once was not possible, because each root signs its whole list.
`company join` read the file under the small limit too. A cluster that is stuck in this way starts after the upgrade.

**Cost.** Each server holds the record in memory.

**Test.** `TestGenesisWithManyRevocationsLoads`.
