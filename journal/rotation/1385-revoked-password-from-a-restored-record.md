# A restored record revived a revoked password

A model tester found it. `kv restore` brought back a record with a pending password that had since been published and revoked. The rotator set and published it again.

**Cause.** Each attempt reused the record's pending password.

**Fix.** Each attempt generates a password. Binding the pending one to the key's version would not suffice, because a restore of the cluster also restores that version.
Only an administrator that changes its own password resumes, and only while the key is unchanged: otherwise each failed attempt would add a password to try. After a restore of the cluster, its URL is refused until an operator saves another, which changes the version.

A restored record's request is still fulfilled, and can end a password early. It cannot be told from an unfinished revocation.

**Test.** `TestEngines/*/RestoredRecordRevivesNoPassword`; the model `TestRevokedPasswordNeverReturns`. `testStopAfterStep` required the same password, and now requires another.

**Cost.** The guide no longer says that a successor sets the same password. A program's `set` is repeated with a new one.
