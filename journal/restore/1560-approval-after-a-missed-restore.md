# A company that had missed a restore could not approve the next

**Found by** a model tester (`restfix-16`). The quorum needed that company, and `restore approve` refused the source, which was of a cluster that it did not know.

**Cause.** An approver verifies the source with that cluster's genesis record. The only way to get it was the first restore's plan, which the runbook overwrites.

**Fix.** `restore apply --genesis FILE` takes the plan and approvals from the genesis file, which every member has. The refusal and the runbook name that step.

**Test.** `TestCompanyThatMissedRestoreApprovesTheNextAfterItsGenesis`. The tester's script still fails, because it runs only `restore approve`.

**Cost.** One more command, and a confirmation after the restore.
