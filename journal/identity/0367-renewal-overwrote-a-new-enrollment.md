# A renewal overwrote a new enrollment of the same workload

A model tester found it in the fix of 333 (fixes2-3). A running program replaced the new credential with a renewal of the old one, whose revocation
then locked the workload out.

**Cause.** The check compared only the SPIFFE ID. This case was considered for 333 and wrongly left, because a file that nobody renews would expire.

**Fix.** It also compares the first key of the series of renewals. A session from `Open` that finds another enrollment adopts it, and so renews that
one from then on.

**Cost.** None.

**Test.** `TestRenewalReplacesOnlyAFileOfItsIdentity`.
