# Frequent rotations starved a candidate (seeds 3200009006, 3200019131 and 3200021408)

Found among the simulator's new seeds. It is a regression of 2017.

**Cause.** A Byzantine member's twins started several epochs a second. After each, the voters' statuses named the previous epoch for a moment, which restarted the candidate's delay of 500 ms.

**Failed attempt.** I let the delay ignore epochs. A model reviewer showed by reading that statuses of an earlier epoch, from before an outage, would then let it elapse, which reopens 2017.

**Fix.** The delay starts once enough voters report the candidate's epoch, as before, and continues while they report at least that one.

**Test.** `TestM9FrequentRotationsDoNotBlockPromotion` fails without the fix, and the three seeds pass with it. No test has the reviewer's schedule, and no model tester has tried the fix.

**Cost.** None.
