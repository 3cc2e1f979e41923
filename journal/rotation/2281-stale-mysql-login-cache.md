# MySQL 9.6 accepted a revoked password from its cache

**Problem.** A model tester found that MySQL 9.6.0 accepts a revoked password from a user's other hosts (`report-37`), and attributed it to that version.

**Cause.** On a fresh installation of the same build, the reproduction passed three times, and 61 changes in a row each ended the old password. Version 9.6.0 lists no `sha2_cache_cleaner` plugin, which suggested a component.
With `--plugin-dir` set to an empty directory, the server logs that it cannot load `component_reference_cache`, starts anyway, and keeps the old password in its cache. That the tester's server was in this state is an inference.

| On such a server, after the change | The old password |
|---|---|
| `IDENTIFIED WITH caching_sha2_password`, `RENAME USER` and back, or `FLUSH PRIVILEGES` | Works |
| A login with the new password | Is refused, for that account only |
| `IDENTIFIED WITH sha256_password` | Is refused, but the account then has a deprecated plugin |

**Decision.** No statement repairs it, so the command must fail. A version check would fail on healthy servers. A refusal before the change would leave the leaked password valid everywhere.
So the rotations complete, and `rotate --revoke-previous` then tests the cache with a temporary account, if a user has several accounts. It skips versions up to 9.3, which the tester found unaffected.
A revocation that a running rotator completes after the command has failed is not tested; repeating the command does that.
