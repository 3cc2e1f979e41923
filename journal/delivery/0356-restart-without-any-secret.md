# `exec --restart` restarted without any secret

A model tester found it (leads-10). When the last key expired, the command started with its password unset.

**Cause.** Only the first environment was checked for an empty prefix.

**Fix.** `Environment.Apply` refuses it at any time, so a running command gets a warning and keeps running. Exiting with 3 was rejected: a purge
followed by an import would stop a whole fleet.

**Cost.** The command keeps the last secret until it is stopped or a key returns.

**Test.** `RestartNeedsAUsableEnvironment` in `internal/endtoend/delivery`.
