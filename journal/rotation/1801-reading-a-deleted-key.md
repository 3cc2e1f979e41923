# The rotator exposed a deleted value, or ended its password

**Found by** a model reviewer and a model tester, as two bugs.

**Symptom.** A deleted key was readable again from the rotator's undelete until its publication, or until the next attempt if that failed.
With a record of v0.4.0, which lacks the published password, the delete instead caused a rotation that ended the previous password early.

**Cause.** Only an undelete made a deleted version readable, so the rotator did that as late as it could: after the login tests that needed the password.

**Fix.** `readDeletedValue` serves the login tests and the publication. Under revision 4, a get can ask for a deleted version. The replicas allow that to a reader with `write`, which could undelete it anyway,
and only under a data key that its grants cover. The read log records it as a get of that version.
Under protocol version 1, the rotator undeletes, reads and deletes again at once, and remembers the value, so the retries during a database's outage write nothing.
If another rotator's delete comes before the read, the attempt is repeated. Taking that for an unreadable value would end the password.

**Not taken.** Undeleting in the publication's transaction, and publishing again with the edited fields: it passes the test, but consumers get an outdated `host` in between.

**Open under protocol version 1.** No query of v0.4.0 returns a deleted ciphertext, a transaction's result has none, and a read sees only whole blocks. So some state must show the value.
The rotator could avoid it only by dropping the edits, or the password.

**Tests.** `TestCommandEngine/DeletedValueStaysUnreadable`, `EarlierReleasesRecord`, `TestCommandEngineUnderProtocolVersion1`, `TestDeletedVersionIsReadableOnlyForWhoCouldUndeleteAndDecryptIt`.

**Cost.** One method in the Go client. A deleted value's read by a writer no longer leaves an undelete in the audit log of changes, only a get in the log of reads. One more write under protocol version 1.
