# A restore did not notice the deletion of a namespace

**Found by** a model tester (`restore-10`). A key was purged and its namespace deleted after a backup. Once the tombstone had expired, the restore brought the key back without `--discard-later-writes`.

**Cause.** `ListLaterWrites` looked for purges only in namespaces that still exist.

**Fix.** It also counts the permanent deletion record of each absent namespace.

**Test.** `TestLaterWritesIncludeDeletedNamespace` fails without the fix.
