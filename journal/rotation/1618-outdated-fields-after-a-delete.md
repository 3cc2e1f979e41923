# A deleted key returned with outdated fields

A model tester found it. `host` was edited and the key deleted. The rotator published the previous `host`.

**Cause.** A soft-deleted version cannot be read, so the fields came from the one before it.

**Fix.** The publication undeletes that version, reads it, and deletes it again in the transaction that publishes. Doing so at the start of the attempt would show the deleted value throughout a database's outage.

**Test.** `TestCommandEngine/DeleteKeepsEditedFields`.

**Cost.** One more write. Consumers can read the deleted value between the two, or until the next attempt if the publication fails.
