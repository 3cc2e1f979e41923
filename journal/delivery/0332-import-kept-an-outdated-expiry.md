# A repeated Vault import kept an outdated expiry

A model tester found it (connectors-3). An expiry was extended or lifted in Vault; the import reported the key as unchanged, and it then expired in
Heptad.

**Cause.** The comparison looked only at bytes.

**Fix.** It compares deletion times too. An undelete can state a default expiry, so the import applies the difference to its own versions, also one
that has expired or that it had deleted. For any other version it skips the key.

`kv import` had the same mistake, which a model tester suspected: it called an equal value unchanged although that was about to expire. It now writes
such a key.

**Cost.** A field in `VersionSelection`. `kv import` adds a version at each run to a key that has `delete_version_after`.

**Test.** `ImportedExpiry` and `ImportReplacesAnExpiringValue` in `internal/endtoend/delivery`.
