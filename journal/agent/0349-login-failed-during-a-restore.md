# With `jwt_file`, long-running commands exited during a restore

A model tester found it (connectors-10). The new trust file arrived 20 s before a quorum, and `sync`, `kv watch` and `agent` exited.

**Cause.** The session for the new cluster ID had one login, bounded by `--timeout`.

**Fix.** A command that has run once repeats that login until it succeeds or is denied. The agent serves meanwhile: it reports itself sealed, answers
503 to the tokens that it is yet to inherit, and serves its other workloads. Retrying `Listen` would have failed liveness probes. The login also took
its context from the process's first signal, which the command of `exec --restart` may survive.

**Cost.** `sync --once` no longer follows the trust and credential files, so that it cannot wait without end.

**Test.** `TestAgent/LoginAfterNewClusterID`.
