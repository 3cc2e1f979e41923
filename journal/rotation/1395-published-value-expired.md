# A published value expired before its rotation

A model tester found it. A key with a `delete_version_after` below its period had no value for up to a minute, repeatedly.

**Cause.** The publication inherited the key's default expiry.

**Fix.** The key and the record are written without an expiry, and a value that has one is published again. Rotating before the expiry was rejected: it shortens the previous password's period, and fails in an outage.

**Test.** `TestCommandEngine/PublishedValueNeverExpires`.

**Cost.** Earlier versions of such a key stay until `max_versions` prunes them.
