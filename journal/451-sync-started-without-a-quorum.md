# With `jwt_file`, a `sync` that started without a quorum exited

**Found by** a model tester (clients2-1). It exited with 1, as did `sync --once` and `kv get` instead of 6.

**Cause.** A long-running command repeated its login only after a restore. And only the issuer saw the missing quorum, later than the client's timeout.

**Fix.** `sync` also repeats a first login that times out. Since journal 440 the client asks the replicas itself, which gives status 6. `exec` and `kv watch` need a quorum at their start with any credential.

**Cost.** `sync` with an unreachable `issuer_address` now warns and retries instead of exiting.

**Test.** `TestSyncThatStartsWithoutQuorumRepeatsItsLogin`, which fails without the fix. The tester's script passes.

**Open, for lack of time.** A model tester (fixes13-3) saw status 6 or 1 after SIGTERM during the first login, because `runLongSession` returns a canceled login as an error.
`TestSyncExitsWithSuccessAtSIGTERMDuringFirstLogin` is expected to fail, and gets 1.
