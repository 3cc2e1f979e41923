# A rollback to a record of v0.4.0 cancelled a revocation

**Found by** a model tester.

**Cause.** Such a record has no `Version`, and counted as a copy only if `Generation` had decreased. A request does not change that.

**Fix.** A decrease of `RequiredGeneration` in the same generation also shows a copy. No release decreases it.

**Test.** `TestSelectRecord`. **Cost.** None known.

**Open.** Such a record also lacks the published password, so a delete of the key causes a rotation
(`testDeleteWithEarlierReleasesRecord`). Entry 1801 fixes that.
