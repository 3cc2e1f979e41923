# A rollback of the administrator's namespace locked the rotator out

A model tester found it. `kv rollback --at` restored the URL and its record. Every login was refused, and the state was `current`.

**Cause.** As in [the rollback of a key and its record](1615-rollback-of-the-key-and-its-record.md). The valid password was only in earlier versions.

**Fix.** The same. If the record has no password, because it was deleted or is of v0.4.0, the URL's previous credential for the same server takes its place. Trying all retained versions could lock the account.

**Test.** `TestEngines/*/RolledBackNamespace`.

**Cost.** At most one more refused login.
