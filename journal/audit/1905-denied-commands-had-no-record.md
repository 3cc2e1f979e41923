# A denied `access apply`, `company rewrap` or `kv restore` left no record

**Found by** model testers. The first two were known issues (1640), and the third was a lead.

**Cause.** These commands check permissions before their first write, and only package `client` could send the dry run of 1640.

**Fix.** `Session.RecordDenial` sends one such write, followed by a false condition. Each check of `access apply` names the write that it refuses.
`access diff` and `kv restore --dry-run` attempt no write, and send none.

**Rejected.** Calling the real method, such as `RewrapDataKeys` on the default namespace: after a concurrent grant it would take effect although the command reports a denial.

**Limit.** `kv restore` needs an operator only to open the backup's data key. A workload that may put is refused that without a denied write, because the cluster would allow its put. Its list is recorded.

**Test.** `TestCommandsThatAreDeniedBeforeTheirFirstWriteAreRecorded` replaces both expected failures, and fails without the fix.

**Cost.** One exported method, and one ordered request per denial, which waits up to 5 s without a write quorum.
