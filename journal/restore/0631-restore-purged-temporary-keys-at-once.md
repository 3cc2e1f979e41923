# A restore purged expired temporary keys at once

**Found by** a model that read the code, and shown in a package test. After the restore of a two-day-old source, a temporary key that had expired meanwhile was purged in the first block, so no undelete could save it.

**Cause.** Removals wait for running time, which leaves out the leaps of log time. The restore raised log time to the plan's without recording that leap.

**Fix.** The restore records it by the same rule as a block. Earlier releases' plans keep their first state digest.

**Same mistake elsewhere.** Only a block and a restore move log time.

**Test.** `TestAgeOfRestoredSourceIsNoRunningTime` fails without the fix.
