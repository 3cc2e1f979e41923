# A rollback of a key and its record ended the password in use

A model tester found it. Both were rolled back to a time when a rotation was failing. The rotator then set a new password for the user that it had since published. v0.4.0 set the restored pending password, which hid this case.

**Cause.** The restored key and record agreed, so the rotator took them for the state of the database.

**Fix.** Each record names the version at which a rotator wrote it, so a copy shows. `SelectRecord` goes back to the last version that a rotator wrote. That reduces the case to a rollback of the key alone, and a rollback neither repeats a fulfilled request nor cancels a revocation.
If that version is not retained, the copy is used, its passwords are tested, and the period restarts. A record of v0.4.0 counts as a copy if its generation is below its predecessor's.

Comparing `pending_key_version` with the key's version was rejected on paper: it misses restored requests and times, and a frequent writer of the key could prevent the rotation.

**Test.** `TestCommandEngine/RolledBackPendingPassword`.

**Cost.** One more read per copy, and per poll of a record of v0.4.0. A first grant on the record's prefix is a copy too, and causes one republication.
