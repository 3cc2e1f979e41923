# Frequent rotations starved a candidate (seeds 3200009006, 3200019131 and 3200021408)

Found among the simulator's new seeds. It is a regression of 2017.

**Cause.** A Byzantine member's twins started several epochs a second. After each, the voters' statuses named the previous epoch for a moment, which restarted the candidate's delay of 500 ms.

**Fix.** The delay depends only on enough voters being connected and synchronized. The final check still requires the epoch and the target block.

**Test.** `TestM9FrequentRotationsDoNotBlockPromotion` fails without the fix, and the three seeds pass with it. No model tester has tried it.

**Cost.** Statuses from before an outage that closes no connection can now keep the delay from restarting, so the target can be up to 4 s old.
