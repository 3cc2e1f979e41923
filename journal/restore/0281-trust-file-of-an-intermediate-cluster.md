# An intermediate cluster's trust file timed out

**Found by** a model tester (`operator1-13`). After three restores, a read with the second cluster's file reported no quorum instead of the restore.

**Cause.** A replica knew only the first and the previous cluster ID.

**Fix.** A plan lists those in between too.

**Cost.** A new field, and one verification per earlier cluster for an invalid session.

**Test.** `TestPlanNamesEveryEarlierCluster`.
