# `sync --key` removed the files of other keys (`agent-3`)

Found by a model tester.

**Symptom.** `sync --once --key password` removed the file that `--key user` had written.

**Cause.** The snapshot of one key was a complete update, which removed every other file of the manifest.

**Fix.** `scheduleRemovals` is the one place that selects files for a complete update. It spares keys that are not selected, also after a denial, and unreadable ones, also when
the directory was replaced. Recording the key in the manifest and refusing another would have changed the format, and left a grantee of two keys without a way to one directory.

**Test.** `testSyncOfOneKeyKeepsOtherFiles`.

**Cost.** A file of a key that no command selects any more stays until a `sync` of the whole prefix.
