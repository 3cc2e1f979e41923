# An undo gave an expiry to a value that had none

A model tester set `delete_version_after` after a put, overwrote or deleted the value, and undid that. One lifetime later the restored value was gone. `planPut` passed on only an explicit expiry, and `planVersion` sent a plain undelete, so execution applied the key's present setting. A value with a default expiry got a whole new lifetime, or none.

`client.NewCopy` is now the one way to build a put that copies a version: it keeps the expiry time and its kind, and prunes nothing. First grants, undeletes under a grant, `kv rollback --at` and `kv restore` use it. A rollback's undelete passes the earlier time too. A key counts as unchanged only if its expiry is equal as well.

`kv rollback --version` stays an ordinary put, as in Vault and as documented: its caller names a value, not a time.

**The estimate before the switch.** A delete under protocol version 1 overwrites a default expiry, and no record says when the setting last changed. The client computes the time from the present setting, which is exact unless the setting changed or the version was undeleted before. Entry 1501 has what the rollback does with it.

Tests: `testUndoKeepsExpiry` (three kinds of expiry, four mistakes, two later settings, both commands).

Cost: a restored value has only the rest of its earlier lifetime.
