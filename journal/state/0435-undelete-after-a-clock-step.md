# An undelete after a clock step removed an expiry that was still ahead

**Found by** a model tester (`fixes8-3`): a put with an expiry, a step past it, a delete, the correction, and an undelete. The value then never expired.

**Cause.** Only a delete of a readable version sets its expiry aside. This one had expired by the wrong log time, so the undelete found none.

**Fix.** The undelete takes an explicit expiry from the version itself if none was set aside, and keeps it if it is ahead. Doing that in the delete, as the tester suggests, would write a version in an operation that reports no change,
and would miss an undelete that overtakes the reversal of expiries.

**Cost.** None. Only versions of rules revision 2 have the mark that this needs.

**Test.** `TestO8UndeleteAfterCorrectionKeepsExplicitExpiry`.
