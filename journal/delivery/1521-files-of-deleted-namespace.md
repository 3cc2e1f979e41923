# An operator's `sync` kept the files of a deleted namespace (`agent-6`)

Found by a model tester.

**Symptom.** After `kv purge --recursive` and `namespace delete`, `sync` exited with 3 and left the plaintext. With `--key` it exited with 0 for a namespace that never existed.

**Cause.** Only a denial removed files, and a get cannot tell a missing namespace from a missing key.

**Fix.** A quorum's "namespace not found" is a verdict too ([1518](1518-local-denial-removed-files.md)), and `--key` asks for one when its key is absent.

**Test.** `testSyncRemovesFilesOfDeletedNamespace`.

**Cost.** `sync --once --key` and `exec --key` now report a missing namespace as such.
