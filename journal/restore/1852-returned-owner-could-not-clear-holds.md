# A returned owner could not clear its holds

**Found by** a model tester (`oper3-22`). Every `restore confirm` was invalid for a company that was removed in the source.

**Cause.** Entry 1559 stored its holds without a `RestoredTrust` record, which a confirmation needs and a list of holds observes.

**Fix** (`RemovedOwnerHolds`, revision 4). Whoever has a hold has that record. This one is confirmed and marked `is_unchanged`, so it excludes no earlier certificate.

**Rejected.** Accepting a confirmation without the record would store further holds that no admission reads.

**Test.** `TestReturnedOwnerClearsHoldsAndKeepsItsEarlierCertificates` fails without the fix.
