# A company that had missed two restores had no way back

**Found by** a model tester (`followup-11`). `apply` refused the latest plan, and the first one had been overwritten.

**Cause.** `checkPlan` accepts only a plan for the company's own cluster.

**Fix.** If the company's cluster is among the plan's earlier ones, `apply` proceeds as `company enter` does. The plan's members must be those that the company knows, or its trust file must name the new cluster.
Keeping every plan, to be applied in order, would depend on files that nobody needs otherwise.

**Tests.** `TestCompanyThatMissedTwoRestoresAppliesTheLatest` and `TestCompanyThatMissedRestoreAndChangeOfMembersNeedsCurrentTrustFile` fail without the fix.

**Cost.** The first source's sequence number is unknown, so the whole journal becomes holds, and the disk is archived without a check for later writes.
