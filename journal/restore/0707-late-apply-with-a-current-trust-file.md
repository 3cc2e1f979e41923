# A company that missed a removal and a restore could not apply by the documented step

**Found by** a model tester (operator4-3). `apply` asked for a current trust file, and failed with one: with the source it blamed the backup, and without it advised a new plan.

**Cause.** Once the others have applied, every current trust file names the restored cluster. `apply` took it for one of the previous cluster.

**Fix.** If the trust file names the cluster that the approvals yield, `apply` takes the plan's member list, which that ID covers. The other checks are unchanged, also against the servers' copies of the previous trust file.
The copied file stays, since its member list may be later, and now gets the own company's name: a JWT login would otherwise go by the other company's.

**Rejected.** Naming `trust.toml.before-restore-TIME` in the errors relies on a file that the other company may have deleted.

**Cost.** None. **Test.** `TestApplyAcceptsTrustFileOfRestoredCluster`, which fails without the fix.
