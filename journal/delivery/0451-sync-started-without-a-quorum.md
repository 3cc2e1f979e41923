# With `jwt_file`, a `sync` that started without a quorum exited

**Found by** a model tester (clients2-1). It exited with 1, as did `sync --once` and `kv get` instead of 6.

**Cause.** A long-running command repeated its login only after a restore. And only the issuer saw the missing quorum, later than the client's timeout.

**Fix.** `sync` also repeats a first login that times out. Since journal 440 the client asks the replicas itself, which gives status 6. `exec` and `kv watch` need a quorum at their start with any credential.

**Cost.** `sync` with an unreachable `issuer_address` now warns and retries instead of exiting.

**Test.** `TestSyncThatStartsWithoutQuorumRepeatsItsLogin`, which fails without the fix. The tester's script passes.

## SIGTERM during the first login

A model tester (fixes13-3) saw status 6 or 1, because `runLongSession` returned a canceled login as an error. `sync` now exits with 0, as it does later.
The agent had the related mistake: its first login ignored the signal for up to `--timeout`. It now ends at once. `exec` and `kv watch` are unchanged: with any credential they fail if the signal precedes their command or their first cursor.

`TestSyncExitsWithSuccessAtSIGTERMDuringFirstLogin` and `TestAgentExitsWithSuccessAtSIGTERMDuringFirstLogin` fail without the fix.
