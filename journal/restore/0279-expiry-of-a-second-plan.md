# The plan of a second restore expired early

**Found by** a model tester (`operator1-11`). A plan written seconds after a restore expired within two minutes, not after 30 days.

**Cause.** The floor of version numbers was the plan's time. Against a backdated plan, approvers required that time to be at least a tenth of the cluster's age.

**Fix.** The plan states a floor that covers every number which the previous cluster could use until the plan expires, at the same assumed rate. Approvers compute it too.

**Cost.** A new field. The floor can be up to three days ahead of the clock per restore.

**Tests.** `TestPlanTimeKeepsFloorAboveLostNumbers` and `TestPlanNamesEveryEarlierCluster`.
