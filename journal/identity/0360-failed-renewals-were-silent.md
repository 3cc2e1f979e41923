# Failed renewals were silent

A model tester found it (clients1-7). With a read-only directory, `sync` ran past its file's expiry without a word, and could not start again.

**Cause.** `Open` gave its client no logger.

**Fix.** It logs to `slog.Default`, which `heptad` limits to warnings.

**Cost.** Programs that use `Open` get these lines on standard error.

**Test.** `TestOpenLogsAFailedRenewal`.
