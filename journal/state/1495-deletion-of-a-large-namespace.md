# A refused deletion had removed the namespace's grants

A model tester purged 31,000 keys and deleted their namespace. Execution visits each tombstone and inner scope, and exceeded its limit of work. The client halved the batch, saved the grants' removals, and returned a definite error for the deletion.

The last transaction, with up to 255 removals and the deletion, is now never split. More than 256 inner scopes are deleted before it in batches, innermost first, so their number no longer matters. An error after such a batch is a partial write. `--timeout` bounds each write.

**Open.** The tombstones still block the deletion until they expire after 10 minutes. The command then changes nothing, and says when to repeat it. No record counts a namespace's keys, so a fix needs either that counter, with a migration and a write per created key, or a deletion that spans blocks and closes the scope meanwhile. Neither was tried.

Tests: `TestDeletionCoversManyInnerScopes`, and `TestDeletionAfterManyPurgesSucceeds`, which expects the refusal as a failure and requires an unchanged state. Cost: one more list per deletion.
