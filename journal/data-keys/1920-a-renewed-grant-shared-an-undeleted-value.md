# A renewed grant shared a value that its grantee had undeleted

**Found by** a model tester of entry 1800's fix (fix3-23).

**Symptom.** A grantee undeleted a value from before its grant under protocol version 1. Its grant expired, and the renewal copied the value, also after the switch.

**Cause.** Without a record of the undeleter, the client withheld a value only while an inner scope had a grant.

**Fix.** It withholds it if such a scope has ever had one. A scope's own access version starts at 1, and rises with each grant, removal and expiry. A read returns the sum over the enclosing scopes, so the client subtracts the next outer scope's, which it reads before and after.

**Open.** A grant by a client of v0.4.0 still copies the value, also under protocol version 2. No code was tried. The tester proposed that execution refuse a put with `keeps_versions` and without `repeats_value` over such a version.
But that is also the put of `kv rollback` and of the documented `WithoutPruning`, which would then fail on that key. And every replica has seen the ciphertext of a refused put, under a data key that the grantee's company has.

**Tests.** `TestRenewedGrantWithholdsValueThatGranteeHasUndeleted` fails without the fix. `TestReadersDecryptExactlyWhatModelPredicts` now expects the denial after a removal too. `TestGrantOfEarlierReleaseWithholdsValueThatGranteeHasUndeleted` is expected to fail.

**Cost.** A list of scopes replaces the list of grants, with three more reads per scope around a changed key. A restore or an invalidation of keys also raises the access version, so after one of those, the repetition of an interrupted first grant withholds its changed keys, and names them.
That is an open bug of this fix: `TestRepeatedFirstGrantSharesChangedKeyAfterInvalidation` is expected to fail. No fix was tried.
