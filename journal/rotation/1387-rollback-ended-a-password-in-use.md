# A rollback of the key ended the password in use

A model tester found it. After `kv rollback` of a rotated key, the rotator changed the user that it had published last.

**Cause.** Any difference between the key and the record made a rotation due, and the key selected the user.

**Fix.** After a rollback, consumers may hold either user's password, so preferring the record's user would only move the failure. The record now holds the published password. The rotator tests it and the key's, and publishes one that works again, with no change in the database. It rotates only if neither works.
Each write of the key restarts the period. Unless it showed the other user, it delays the rotation by at most one period, so a frequent writer cannot prevent it.

A record of v0.4.0 lacks the password until its next publication. Until then, a deleted key causes a rotation, as before.

**Test.** `TestEngines/*/RollbackEndsNoPassword`; the model `TestPasswordLastsItsPeriodAfterRollbackOrDelete`. The case `rolled back` of `TestPlan` had required the bug.

**Cost.** Overwriting or deleting a key no longer forces a new password; `rotate` does.
