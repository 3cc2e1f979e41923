# `workload revoke` called an enrolled name "never seen"

**Found by** a model tester, as a lead. The command said that a name had had no enrollment token, although it had enrolled under v0.1.0. The revocation held.

**Cause.** The message took absence from `workload list` as proof. v0.1.0 recorded no tokens, the upgrade adds only identities that have written, and nothing is recorded above the storage quota.

**Fix.** The message says that the name is not listed, and names those cases. Only text changed.

**Test.** `workload.txtar` in `TestScripts` checks the text for an unlisted name. It enrolls nothing under v0.1.0.
