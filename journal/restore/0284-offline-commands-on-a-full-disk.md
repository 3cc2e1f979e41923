# Offline commands waited for ever on a full disk

**Found by** model testers, as a lead. `restore apply` also ignored the first SIGINT.

**Cause.** `export`, `plan`, `approve` and `apply` use a replica's state store, whose writes wait for space (C6).

**Fix.** They close their temporary store as soon as a write waits, fail with that cause, and delete it. It costs nothing.

**Test.** `TestOfflineCommandFailsOnFullDisk`.
